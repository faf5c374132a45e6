//go:build known

package blob_test

import (
	"math"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"ledgerline/meta"
)

// She mounts by herself, so the blob's file is hers until the next collection.
func TestAUserCannotDestroyHerOwnRetainedDeposit(t *testing.T) {
	where := groupsFolder(t)
	a := newArchive(t, where)
	var deed *meta.Attr
	asUser(member, func() { deed = a.save("deed", "text") })
	must(a.session.Do(t.Context(), &meta.Request{Op: meta.OpRetain, Path: "deed", RetainMode: meta.Compliance, Until: math.MaxInt64}))
	asUser(member, func() {
		if os.Remove(filepath.Join(where, deed.Locator)) == nil {
			t.Error("its writer destroyed a file under compliance retention")
		}
	})
}

// A mount may be upgraded later than its cell, or be rolled back with it.
func TestTheLastReleaseCanReadWhatThisOneSaves(t *testing.T) {
	understood := regexp.MustCompile(`^[0-9a-f]{16}/[0-9a-f]{2}/\d{1,20}-\d{1,20}-[A-Z2-7]{16}$`)
	file := newArchive(t, t.TempDir()).save("f", "text")
	if !understood.MatchString(file.Locator) {
		t.Errorf("an older mount refuses the locator %s", file.Locator)
	}
}
