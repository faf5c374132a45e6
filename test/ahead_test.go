package test

import (
	"errors"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/raftlog"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/daemon/warden"
	"ledgerline/internal/lab/cell"
)

// The monitors all come back with the history of an empty cell, in which every executor is decommissioned.
func TestAForgedHistoryGetsNoStoreDeleted(t *testing.T) {
	d := prepareDisaster(t, setup{})
	executors := slices.Concat(d.before.With("active"), d.before.With("standby"))
	forged := state.Genesis()
	for _, n := range executors {
		forged.Directives = append(forged.Directives, &wire.Directive{Id: n.ID, Decommissioned: n.Incarnation})
	}
	var outages []int
	for _, n := range d.monitors() {
		outages = append(outages, d.inject(cell.On(cell.Kill, n.ID).Lasting(untilHealed)))
	}
	for _, n := range d.monitors() {
		d.await(n.ID+" to be dead", func(cell.Status) bool { return errors.Is(syscall.Kill(n.PID, 0), syscall.ESRCH) })
		d.replaceHistory(n, forged.State)
	}
	d.heal(outages...)

	setAside := func() []string {
		found, _ := filepath.Glob(filepath.Join(filepath.Dir(executors[0].Dir), "*"+warden.AsideMark+"*"))
		return found
	}
	d.await("every rebuild to wait", func(s cell.Status) bool {
		if found := setAside(); len(found) > 0 {
			d.Fatalf("the forged directives were carried out: %v", found)
		}
		return strings.Count(strings.Join(s.Alarms, "\n"), "that the monitors' log lacks, so it is kept") == len(executors)
	})
	d.stopWardens()
	d.recover([]string{"--accept-loss"})
	d.expectStoresKept(d.expectNothingLost())
}

// replaceHistory gives a monitor a log that holds nothing but a state, and is newer than any true one.
func (d *disaster) replaceHistory(n cell.Node, s *wire.State) {
	data, err := proto.Marshal(s)
	d.must(err)
	index, term := new(uint64(1<<40)), new(uint64(1<<30))
	snapshot := &raftpb.Snapshot{
		Data: data, Metadata: &raftpb.SnapshotMetadata{Index: index, Term: term, ConfState: &raftpb.ConfState{Voters: []uint64{1, 2, 3}}},
	}
	d.must(osdisk.Dir(n.Dir).Remove("raft"))
	log, _, err := raftlog.Open(osdisk.Dir(n.Dir), snapshot)
	d.must(err)
	err = log.Save([]*raftpb.Message{{Snapshot: snapshot, Term: term, Commit: index}})
	d.must(errors.Join(err, log.Close()))
}
