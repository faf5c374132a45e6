//go:build known

package mount

import (
	"os"
	"testing"

	"ledgerline/meta"
)

// TestRenamesFoilNoSave is explained in journal/bugs/J59-what-one-user-can-block.md.
func TestRenamesFoilNoSave(t *testing.T) {
	r := newRig(t)
	file := r.openWith(r.mount().path("f"), os.O_WRONLY|os.O_CREATE)
	must(file.WriteString("text"))
	r.interposeBefore(meta.OpSetAttr, meta.Request{Op: meta.OpRename, Path: "f", ToPath: "g"}, meta.Request{Op: meta.OpRename, Path: "g", ToPath: "f"})
	if err := file.Sync(); err != nil {
		t.Errorf("renames made the save fail: %v", err)
	}
}
