//go:build known

package blob_test

import (
	"math"
	"os"
	"path/filepath"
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
