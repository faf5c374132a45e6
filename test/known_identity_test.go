//go:build known

package test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"ledgerline/meta"
)

// A user who has no rights to an inode must not be able to change its attributes, nor any user those that Linux keeps for root.
func TestOnlyTheOwnerChangesASymlinksXattrs(t *testing.T) {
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

// A mere reader must not be able to keep a file's owner from every lease and lock, after the file is closed to it and its certificate revoked.
func TestARevokedReaderHoldsNothing(t *testing.T) {
	c := startCellOfUsers(t, smallCell...)
	ada, mallory := c.user("ada", 1001), c.user("mallory", 1000)
	ada.do(fileRequest("ledger", 1))
	ctx := patientContext(t)
	reader := mallory.session(time.Hour)
	opened, err := reader.Do(ctx, &meta.Request{Op: meta.OpOpen, Path: "ledger", Access: meta.Read, LeaseMode: meta.Shared, TTL: meta.MaxTTLMillis})
	setUp(t, err)
	sendPipelined(ctx, reader.Go, meta.MaxLocks, 64, func(int) meta.Request {
		return meta.Request{Op: meta.OpAcquire, Handle: opened.Handle, Space: meta.Fcntl, Start: 1 << 62, Length: 1, LeaseMode: meta.Shared, TTL: meta.MaxTTLMillis}
	})
	ada.do(meta.Request{Op: meta.OpSetAttr, Path: "ledger", Set: meta.SetMode, Mode: 0o600})
	c.admin.run("cert", "revoke", strings.TrimSuffix(mallory.config, "client.toml")+"certificate.pem")
	time.Sleep(3 * time.Second)

	owner := ada.session(time.Minute)
	if _, err := owner.Acquire(ctx, "ledger", meta.Exclusive, time.Minute); err != nil {
		t.Errorf("the owner's exclusive lease: %v", err)
	}
	handle, err := owner.Open(ctx, "ledger", meta.Read|meta.Write)
	setUp(t, err)
	if _, err := handle.Lock(ctx, meta.Flock, meta.Range{}, meta.Shared, time.Minute); err != nil {
		t.Errorf("the owner's shared flock, which conflicts with nothing: %v", err)
	}
}

// A user must not be able to learn the contents of a file that it may not read.
func TestStatHidesTheDigestOfAnUnreadableFile(t *testing.T) {
	c := startCellOfUsers(t, smallCell...)
	setUp(t, os.WriteFile(filepath.Join(c.mount(), "pin"), []byte("493817\n"), 0o600))
	attr := c.user("mallory", 1000).do(meta.Request{Op: meta.OpStat, Path: "pin"}).Attr
	for guess := range 1_000_000 {
		if text := fmt.Sprintf("%06d\n", guess); sha256.Sum256([]byte(text)) == attr.Digest {
			t.Errorf("from a Stat, an ordinary user knows that root's 0600 file holds %q", text)
		}
	}
}
