package monitor

import (
	"errors"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/monitor/raftlog"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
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
	first = proto.CloneOf(first)
	first.Membership = encodeChange(membersOf(cell))
	term := recoveredTerm(first)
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
	// An empty entry comes first, as in 0.7.0: machines of both releases must install the same log.
	for _, round := range slices.Concat([][]byte{nil}, rounds) {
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

// recoveredTerm is that of all the entries which a recovery writes.
func recoveredTerm(first *wire.State) uint64 {
	term := first.RecoveredAt
	for _, generation := range first.Membership.GetGenerations() {
		term += uint64(generation)
	}
	return term
}

// Log is what a monitor's folder holds.
type Log struct {
	// State is that after the last round which the folder knows to be committed.
	State *state.State
	// Committed are the rounds through that one, as far as they are kept.
	Committed []*wire.Delivery
	// Accepted are the rounds that follow. Any of them may have been committed and answered, since
	// a follower saves a round before it is committed, and saves that it was only with a later one.
	Accepted []*wire.Delivery
	// Last is the end of the log, and Term the highest that the monitor has known.
	Last rejoin.Position
	Term uint64
	// Outdated says why this release could not go on from this log, or is nil.
	Outdated error
}

// ReadLog reads a monitor's folder, and changes nothing.
func ReadLog(fs disk.FS, cell *node.Cell) (*Log, error) {
	genesis, err := genesisOf(cell)
	if err != nil {
		return nil, err
	}
	storage, err := raftlog.Read(fs, genesis)
	if err != nil {
		return nil, err
	}
	m := &Monitor{cell: cell}
	err = m.replay(storage)
	if err != nil {
		return nil, err
	}
	hard, _, _ := storage.InitialState()
	log := &Log{State: m.state, Last: lastIn(storage), Term: hard.GetTerm(), Outdated: m.checkBroughtForward()}
	for _, round := range m.past.rounds {
		log.Committed = append(log.Committed, round.Delivery)
	}
	last := &wire.Delivery{Number: m.state.Round, Hash: m.state.Hash}
	for _, round := range roundsAfter(storage, m.applied.Index) {
		number := last.Number + 1
		last = &wire.Delivery{Number: number, PreviousHash: last.Hash, Hash: wire.RoundHash(last.Hash, number, round), Round: round}
		log.Accepted = append(log.Accepted, last)
	}
	return log, nil
}
