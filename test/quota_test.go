package test

import (
	"errors"
	"math"
	"testing"

	"ledgerline/meta"
)

// expectFull fails the test if a file fits, although it is far above the limit that has been set.
func (u *cellUser) expectFull(path string) {
	u.t.Helper()
	_, err := u.try(meta.Request{Op: meta.OpCreate, Path: path, Mode: 0o644, Size: 1 << 40})
	if err == nil {
		u.t.Fatalf("a file of 1 TiB was made in spite of the quota: %s", u.run("quota", path))
	}
	if !errors.Is(err, meta.NoSpace) {
		setUp(u.t, err)
	}
}

// An account's figures wrap, and one that is below zero reaches no limit.
func TestAQuotaBindsAUserWhoMadeHugeFilesBeforeIt(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	mallory := c.user("mallory", 1000)
	mallory.do(meta.Request{Op: meta.OpCreate, Path: "a", Size: math.MaxInt64})
	mallory.do(meta.Request{Op: meta.OpCreate, Path: "b", Size: 1})
	c.admin.run("quota", "set", "/", "--bytes", "1M")
	mallory.expectFull("/c")
}

// A file with a link on either side of a volume's edge is charged to the side by which each write comes.
func TestAQuotaBindsAUserWhoLinkedAFileOutBeforeIt(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	mallory := c.user("mallory", 1000)
	mallory.mkdir("v", 0o755)
	mallory.do(fileRequest("v/inside", 1))
	mallory.do(meta.Request{Op: meta.OpLink, Path: "v/inside", ToPath: "outside"})
	c.admin.run("quota", "set", "/v", "--bytes", "1M")
	mallory.do(meta.Request{Op: meta.OpSetAttr, Path: "outside", Set: meta.SetContent, Size: 1 << 50, Digest: meta.Digest{2}})
	mallory.do(meta.Request{Op: meta.OpSetAttr, Path: "v/inside", Set: meta.SetSize})
	mallory.expectFull("/v/large")
}

// The count stops at the first directory that is too deep. What it would have found is then taken off a figure of zero.
func TestAQuotaBindsAUserWhoMadeADeepTreeBeforeIt(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	mallory := c.user("mallory", 1000)
	volume := mallory.mkdir("v", 0o755)
	mallory.do(meta.Request{Op: meta.OpCreate, Path: "v/sparse", Size: 1 << 50})
	chain := func(top string) (at uint64) {
		at = volume
		for range meta.MaxSteps * 2 / 3 {
			at = mallory.do(meta.Request{Op: meta.OpMkdir, At: at, Path: top, Mode: 0o755}).Attr.Inode
		}
		return at
	}
	chain("a")
	mallory.do(meta.Request{Op: meta.OpRename, Path: "v/a", ToAt: chain("b"), ToPath: "a"})
	printed, _ := runAs(c.Config(), "quota", "set", "/v", "--bytes", "1M")
	t.Log(printed)
	mallory.do(meta.Request{Op: meta.OpUnlink, Path: "v/sparse"})
	mallory.expectFull("/v/large")
}
