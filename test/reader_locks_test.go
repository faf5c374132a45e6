package test

import (
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// ownerAfterAGreedyReader has a reader take a lease and all the locks that it can. The file is then closed to it, and its certificate revoked.
func ownerAfterAGreedyReader(t *testing.T) *client.Session {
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

	return ada.session(time.Minute)
}

func TestAReaderCannotUseUpAFilesLocks(t *testing.T) {
	t.Parallel()
	owner := ownerAfterAGreedyReader(t)
	ctx := patientContext(t)
	handle, err := owner.Open(ctx, "ledger", meta.Read|meta.Write)
	setUp(t, err)
	if _, err := handle.Lock(ctx, meta.Flock, meta.Range{}, meta.Shared, time.Minute); err != nil {
		t.Errorf("the owner's shared flock, which conflicts with nothing: %v", err)
	}
}
