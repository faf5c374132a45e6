package test

import (
	"errors"
	"testing"

	"ledgerline/meta"
)

// The path of a file under a legal hold and compliance retention must go on leading to that file.
func TestAHeldFileCannotBeReplacedAtItsPath(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	mallory := c.user("mallory", 1000)
	c.admin.mkdir("vault", 0o777)
	mallory.mkdir("vault/1962", 0o755)
	deed := mallory.do(fileRequest("vault/1962/deed", 1)).Attr
	c.admin.run("retain", "--until", "2200-01-01", "--mode", "compliance", "/vault/1962/deed")
	c.admin.run("hold", "case-1138", "/vault/1962/deed")

	_, err := mallory.try(meta.Request{Op: meta.OpRename, Path: "vault/1962", ToPath: "vault/.gone"})
	if err != nil {
		return
	}
	mallory.mkdir("vault/1962", 0o755)
	mallory.do(fileRequest("vault/1962/deed", 2))
	now := c.admin.do(meta.Request{Op: meta.OpStat, Path: "vault/1962/deed"}).Attr
	if now.Digest != deed.Digest {
		t.Errorf("an ordinary user replaced the held file: its path gives inode %d in place of %d, with other contents, under retention mode %d", now.Inode, deed.Inode, now.RetainMode)
	}
}

// Whatever arrives in a vault must be retained, or be refused.
func TestNobodyEscapesAVault(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	mallory := c.user("mallory", 1000)
	c.admin.mkdir("vault", 0o777)
	c.admin.run("vault", "create", "/vault", "--mode", "compliance", "--period", "3650d", "--settle", "1s")
	isRetained := func(path string) bool {
		holdsWithin(patience, func() bool { return c.admin.do(meta.Request{Op: meta.OpStat, Path: path}).Attr.RetainMode != 0 })
		_, err := mallory.try(meta.Request{Op: meta.OpUnlink, Path: path})
		return errors.Is(err, meta.Retained)
	}
	mallory.mkdir("home", 0o755)
	mallory.do(fileRequest("vault/control", 1))
	if !isRetained("vault/control") {
		t.Fatal("the control was not retained")
	}
	for _, way := range []struct {
		name, path string
		steps      []meta.Request
	}{
		{"clearing a subdirectory's default", "vault/own/f", []meta.Request{
			{Op: meta.OpMkdir, Path: "vault/own", Mode: 0o755}, {Op: meta.OpRetain, Path: "vault/own", Flags: meta.Default}, fileRequest("vault/own/f", 1)}},
		{"moving a file in", "vault/moved", []meta.Request{fileRequest("home/a", 1), {Op: meta.OpRename, Path: "home/a", ToPath: "vault/moved"}}},
		{"linking a file in", "vault/linked", []meta.Request{fileRequest("home/b", 1), {Op: meta.OpLink, Path: "home/b", ToPath: "vault/linked"}}},
		{"moving a directory in", "vault/tree/f", []meta.Request{
			{Op: meta.OpMkdir, Path: "home/tree", Mode: 0o755}, {Op: meta.OpRename, Path: "home/tree", ToPath: "vault/tree"}, fileRequest("vault/tree/f", 1)}},
	} {
		var err error
		for _, step := range way.steps {
			if _, err = mallory.try(step); err != nil {
				break
			}
		}
		if err == nil && !isRetained(way.path) {
			t.Errorf("by %s, an ordinary user deposited /%s and removed it again", way.name, way.path)
		}
	}
}
