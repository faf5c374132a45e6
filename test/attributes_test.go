package test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"ledgerline/meta"
)

// A user who has no rights to an inode must not be able to change its attributes, nor any user those that Linux keeps for root.
func TestOnlyTheOwnerChangesASymlinksXattrs(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	mallory := c.user("mallory", 1000)
	c.admin.mkdir("etc", 0o755)
	c.admin.do(meta.Request{Op: meta.OpSymlink, Path: "etc/current", Value: "v2"})
	c.admin.do(meta.Request{Op: meta.OpSetXattr, Path: "etc/current", Name: "trusted.checked", Value: "yes"})
	mallory.do(fileRequest("own", 1))
	for what, request := range map[string]meta.Request{
		"read root's trusted.* attribute":                {Op: meta.OpGetXattr, Path: "etc/current", Name: "trusted.checked"},
		"overwrite it, on root's symlink":                {Op: meta.OpSetXattr, Path: "etc/current", Name: "trusted.checked", Value: "no"},
		"add 64 KiB to root's symlink":                   {Op: meta.OpSetXattr, Path: "etc/current", Name: "user.junk", Value: strings.Repeat("j", meta.MaxXattrValue)},
		"set a trusted.* attribute on a file of its own": {Op: meta.OpSetXattr, Path: "own", Name: "trusted.checked", Value: "yes"},
	} {
		if _, err := mallory.try(request); err == nil {
			t.Errorf("an ordinary user could %s", what)
		}
	}
}

// A user must not be able to learn the contents of a file that it may not read.
func TestStatHidesTheDigestOfAnUnreadableFile(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, smallCell...)
	setUp(t, os.WriteFile(filepath.Join(c.mount(), "pin"), []byte("493817\n"), 0o600))
	attr := c.user("mallory", 1000).do(meta.Request{Op: meta.OpStat, Path: "pin"}).Attr
	for guess := range 1_000_000 {
		if text := fmt.Sprintf("%06d\n", guess); sha256.Sum256([]byte(text)) == attr.Digest {
			t.Errorf("from a Stat, an ordinary user knows that root's 0600 file holds %q", text)
		}
	}
}
