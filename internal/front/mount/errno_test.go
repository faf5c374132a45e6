package mount

import (
	"bytes"
	"encoding/binary"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/core/record"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
	"ledgerline/meta"
)

// leaveDefaults gives some inodes a default retention, as stored data may have. No request sets one, so it takes the place of a retention.
func (r *rig) leaveDefaults(paths ...string) {
	until := time.Now().Add(time.Hour).UnixNano()
	for _, path := range paths {
		must(r.session.Do(r.Context(), &meta.Request{Op: meta.OpRetain, Path: path, RetainMode: meta.Governance, Until: until}))
	}
	retained := append(binary.AppendVarint([]byte{byte(meta.Governance)}, until), 0, 0)
	var records record.Batch
	for c, rest, ok := r.cell.Copy().Next(); ok; c, rest, ok = rest.Next() {
		records.Put(c.Key, bytes.Replace(c.Value, retained, []byte{0, 0, byte(meta.Compliance), 60}, 1))
	}
	r.cell.Recover(records)
}

func TestALeftoverDefaultRetentionIsExplained(t *testing.T) {
	r := newRig(t)
	must(r.session.Mkdir(t.Context(), "d", 0o777))
	must(r.session.Create(t.Context(), "d/empty", 0o644, client.Content{}))
	r.leaveDefaults("d", "d/empty")
	log := r.open(t.TempDir() + "/log")
	m := must(Start(t.Context(), mounttest.Dir(t), r.dial(gatewaytest.Admin), r.store, Options{Log: slog.New(slog.NewTextHandler(log, nil))}))
	r.want(m.write("d/new", "text"), syscall.EPERM)
	r.want(os.Mkdir(m.path("d/new"), 0o755), syscall.EPERM)
	r.want(m.write("d/empty", "text"), syscall.EPERM)
	r.awaitReleases(m)
	r.ok(unmount(m.dir, unlessBusy))
	r.ok(m.Run(t.Context()))
	if said := string(must(os.ReadFile(log.Name()))); strings.Count(said, "leftover default retention") != 3 {
		t.Errorf("the log says\n%s", said)
	}
}
