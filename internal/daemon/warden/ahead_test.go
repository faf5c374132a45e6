package warden

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wal"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/pki"
)

// claimCheckpoint leaves in an executor's folder a certificate that somebody has signed, and that signer's key.
func claimCheckpoint(check func(error), dir string, signer *pki.Credentials) {
	c := &wire.Certificate{Number: 50, Round: 500}
	c.Signature = ed25519.Sign(signer.Key, c.Signed())
	encoded, err := proto.Marshal(c)
	check(err)
	checkpointLog, err := wal.Open(osdisk.Dir(dir), "checkpoints", nil)
	check(err)
	_, err = checkpointLog.Append([]byte("C"), wire.Number(c.Number), encoded)
	check(errors.Join(err, checkpointLog.Sync(), checkpointLog.Close()))

	kept, err := proto.MarshalOptions{}.MarshalAppend([]byte{1}, &wire.KeptState{Monitors: [][]byte{signer.Certificate.Raw}})
	check(err)
	digest := wire.Hash(kept)
	check(disk.Replace(osdisk.Dir(dir), "monitor-state", slices.Concat(digest[:], kept)))
}

func TestOnlyAMonitorsSignatureKeepsAStoreThatIsAhead(t *testing.T) {
	check := (&machine{t: t}).check
	own, err := pki.NewAuthority()
	check(err)
	foreign, err := pki.NewAuthority()
	check(err)
	signedBy := func(authority *pki.Authority, kind node.Kind) func(string) {
		signer, err := authority.IssueNode(pki.Node{Cell: spreadCell.Name, ID: "n1", Kind: string(kind), Incarnation: 1})
		check(err)
		return func(dir string) { claimCheckpoint(check, dir, signer) }
	}
	for name, c := range map[string]struct {
		prepare func(dir string)
		kept    bool
	}{
		"a monitor's signature":       {signedBy(own, node.Monitor), true},
		"an executor's":               {signedBy(own, node.Executor), false},
		"another cluster's monitor's": {signedBy(foreign, node.Monitor), false},
		"a monitor's, in a very long log": {func(dir string) {
			signedBy(own, node.Monitor)(dir)
			for i := range 20 {
				spare := filepath.Join(dir, "checkpoints", fmt.Sprint("spare-", i))
				check(errors.Join(os.WriteFile(spare, nil, 0o600), os.Truncate(spare, 500<<20)))
			}
		}, true},
		"a monitor's, beside a file that cannot be read": {func(dir string) {
			signedBy(own, node.Monitor)(dir)
			check(syscall.Mkfifo(filepath.Join(dir, "checkpoints", "0001.log"), 0o600))
		}, true},
		"a pipe and a huge file": {func(dir string) {
			huge := filepath.Join(dir, "checkpoints", "0000.log")
			check(syscall.Mkfifo(filepath.Join(dir, "monitor-state"), 0o600))
			check(errors.Join(os.Mkdir(filepath.Dir(huge), 0o700), os.WriteFile(huge, nil, 0o600), os.Truncate(huge, 1<<40)))
		}, false},
	} {
		sv := decommissionedByAnEmptyLog(t, disposalOf(spreadCell, own.Trust()))
		c.prepare(string(sv.folder))

		ctx, stop := context.WithCancel(t.Context())
		go func() {
			for ctx.Err() == nil && sv.read().waiting == "" {
				time.Sleep(time.Millisecond)
			}
			stop()
		}()
		_ = sv.vacate(ctx, 1)
		stop()
		if kept := sv.folder.oldStore().path == ""; kept != c.kept {
			t.Errorf("with %s, the store stays in place: %v", name, kept)
		}
	}
}

func decommissionedByAnEmptyLog(t *testing.T, cell *disposal.Cell) *supervisor {
	g := &cellGroup{began: time.Now()}
	g.reports.Store(new(disposal.Reports))
	g.config.Store(&config{disposal: cell})
	for _, monitor := range cell.Monitors {
		g.hear(monitor, &wire.DisposalReport{Directives: []*wire.Directive{{Id: "a2", Decommissioned: 1}}, Reach: new(wire.Reach)})
	}
	sv := &supervisor{group: g, node: cluster.Node{ID: "a2"}, folder: folder(filepath.Join(t.TempDir(), "a2")), log: slog.New(slog.DiscardHandler)}
	(&machine{t: t}).check(sv.folder.prepare(t.Context(), 1))
	return sv
}

func TestAStopEndsTheReadingOfADecommissionedStoreAndLeavesItInPlace(t *testing.T) {
	check := (&machine{t: t}).check
	authority, err := pki.NewAuthority()
	check(err)
	signer, err := authority.IssueNode(spreadCell.Nodes[0].Identity(spreadCell.Name))
	check(err)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	reading, endReading := context.WithTimeout(t.Context(), 20*time.Second)
	defer endReading()
	cell := disposalOf(spreadCell, authority.Trust())
	// The reading calls this, and so hangs from the moment of the stop.
	cell.Formerly = func([]byte) (*node.Peer, error) {
		stop()
		<-reading.Done()
		return nil, reading.Err()
	}
	sv := decommissionedByAnEmptyLog(t, cell)
	claimCheckpoint(check, string(sv.folder), signer)

	err = sv.vacate(ctx, 1)
	if !errors.Is(err, context.Canceled) || reading.Err() != nil {
		t.Errorf("the warden waited for the reading, and then gave %v", err)
	}
	if sv.folder.oldStore().path != "" {
		t.Error("a store that was not read to its end was set aside")
	}
}

func TestAStoreThatWasSetAsideIsNotDeletedWhileItIsAhead(t *testing.T) {
	spread := map[string]bool{"a1": true, "b2": true, "c2": true}
	deleted := deletesPrepared(t, 0, spread, func(dir string, authority *pki.Authority) {
		check := (&machine{t: t}).check
		signer, err := authority.IssueNode(spreadCell.Nodes[0].Identity(spreadCell.Name))
		check(err)
		claimCheckpoint(check, dir, signer)
	})
	if deleted {
		t.Error("it was deleted for copies of an empty history")
	}
}
