//go:build known

package backup

import (
	"math"
	"strings"
	"testing"

	"ledgerline/meta"
)

func TestAnImportAnchorsARetainedLinkThatLiesTooDeep(t *testing.T) {
	const lower, half = 2, meta.MaxSteps/2 + 2
	var writes []meta.Request
	for _, top := range []string{"lower", "upper"} {
		for depth := range half + 1 {
			writes = append(writes, meta.Request{Op: meta.OpMkdir, Flags: meta.Heavy, Path: top + strings.Repeat("/d", depth)})
		}
	}
	way := strings.Repeat("/d", half)
	s := madeUnderRules5(t, append(writes,
		meta.Request{Op: meta.OpCreate, Path: "f"},
		meta.Request{Op: meta.OpLink, Flags: meta.Heavy, Path: "f", ToPath: "lower" + way + "/f"},
		meta.Request{Op: meta.OpRename, Flags: meta.Heavy, Path: "lower", ToPath: "upper" + way + "/lower"},
		meta.Request{Op: meta.OpRetain, Path: "f", RetainMode: meta.Compliance, Until: math.MaxInt64})...)
	_, restored := importOf(t, testJob(t), []state{s})
	if nodesOf(restored[0])[lower].anchor.complianceSecond == 0 {
		t.Error("the link can be moved within reach, where its path is unprotected")
	}
}
