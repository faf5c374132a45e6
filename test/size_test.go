package test

import (
	"os"
	"path/filepath"
	"testing"

	"ledgerline/meta"
)

// A change of the size may be refused, but one that is confirmed must leave a file that can be read.
func TestAFileCanBeReadAfterItsSizeIsSet(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	path := filepath.Join(c.mount(), "deed")
	setUp(t, os.WriteFile(path, []byte("the land is Ada's"), 0o644))
	_, err := dialAs(t, c.Config(), 0).try(meta.Request{Op: meta.OpSetAttr, Path: "deed", Set: meta.SetSize, Size: 8})
	want := "the land"
	if err != nil {
		want = "the land is Ada's"
	}
	got, err := os.ReadFile(path)
	if string(got) != want {
		t.Errorf("after its size was set, the file reads as %q: %v", got, err)
	}
}
