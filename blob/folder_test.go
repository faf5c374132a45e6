package blob_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/blob"
)

// Whoever may write in the store can put a symlink in the place of any folder there.
func TestNoLinkBeneathTheTopFolderIsFollowed(t *testing.T) {
	for name, pattern := range map[string]string{"the cluster's folder": "*", "its subfolders": "*/??"} {
		t.Run(name, func(t *testing.T) {
			where, outside := t.TempDir(), t.TempDir()
			a := newArchive(t, where)
			dead := a.write("f", "first")
			file := a.write("f", "second")
			for _, folder := range must(filepath.Glob(filepath.Join(where, pattern))) {
				moved := filepath.Join(outside, filepath.Base(folder))
				must(0, os.Rename(folder, moved))
				must(0, os.Symlink(moved, folder))
			}
			beneath := func() int {
				return len(must(filepath.Glob(outside+"/*/*"))) + len(must(filepath.Glob(outside+"/*/*/*")))
			}
			before := beneath()

			_, err := a.Put(t.Context(), file, strings.NewReader("planted"), 7)
			if err == nil || beneath() != before {
				t.Errorf("a blob was written through a link (%v)", err)
			}
			_, err = a.Fetch(t.Context(), file)
			if err == nil {
				t.Error("a blob was read through a link")
			}
			_, _ = a.Collect(t.Context(), a.client, false)
			_, err = os.Stat(filepath.Join(where, dead.Locator))
			a.fails(err, nil, "looking for a blob beyond a link after a collection")
			before = beneath()
			err = blob.Assign(t.Context(), a.client, where, blob.RequireNothing)
			if err == nil || beneath() != before {
				t.Errorf("a store with links was prepared (%v)", err)
			}
		})
	}
}
