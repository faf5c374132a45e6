package monitor

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/raftlog"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/disk"
)

// indexesPerMilli is far more entries than a log can gain in a millisecond.
const indexesPerMilli = 1000

// WriteRecovered begins a log in an empty folder: a state that state.Recovered
// made, and the encoded rounds that follow it, all committed.
//
// Its term and its indexes come from the time of the recovery, and so are above those
// of every earlier log. A monitor that returns with one can win no vote against
// this log, matches none of its entries, and is sent its snapshot.
//
// It names the generations of the layout, so that a machine that was replaced is no member. They add
// to the term: a machine with an earlier layout gets an older log, and not another at the same place.
func WriteRecovered(fs disk.FS, cell *node.Cell, first *wire.State, rounds [][]byte) error {
	term := first.RecoveredAt
	var roster rejoin.Change
	for i, id := range cell.Monitors {
		roster.Generations[i+1] = rejoin.Generation(cell.MonitorMoves[id])
		term += cell.MonitorMoves[id]
	}
	first = proto.CloneOf(first)
	first.Membership = encodeChange(roster)
	encoded, err := proto.Marshal(first)
	if err != nil {
		return err
	}
	index := term * indexesPerMilli
	snapshot := &raftpb.Snapshot{
		Data:     encoded,
		Metadata: &raftpb.SnapshotMetadata{Index: new(index), Term: new(term), ConfState: voters(len(cell.Monitors))},
	}
	contents := &raftpb.Message{Snapshot: snapshot, Term: new(term)}
	for _, round := range rounds {
		index++
		contents.Entries = append(contents.Entries, &raftpb.Entry{Term: new(term), Index: new(index), Data: round})
	}
	contents.Commit = new(index)
	log, _, err := raftlog.Open(fs, snapshot)
	if err != nil {
		return err
	}
	err = log.Save([]*raftpb.Message{contents})
	return errors.Join(err, log.Close())
}

// ReadCommitted returns the state after the last round that a monitor's folder knows
// to be committed, and the rounds that it still holds. It changes nothing.
func ReadCommitted(fs disk.FS, cell *node.Cell) (*state.State, []*wire.Delivery, error) {
	genesis, err := genesisOf(cell)
	if err != nil {
		return nil, nil, err
	}
	storage, err := raftlog.Read(fs, genesis)
	if err != nil {
		return nil, nil, err
	}
	m := &Monitor{cell: cell}
	err = m.replay(storage)
	if err != nil {
		return nil, nil, err
	}
	var rounds []*wire.Delivery
	for _, round := range m.past.rounds {
		rounds = append(rounds, round.Delivery)
	}
	return m.state, rounds, nil
}
