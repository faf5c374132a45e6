package monitor

import (
	"cmp"
	"fmt"
	"slices"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// changeTypes has the type of the entries that change the membership, and then those by which release 0.4.0 demoted
// a monitor. A stale log may hold such, but every later leader has undone them. Raft only carries these entries: see cancelChanges.
var changeTypes = []raftpb.ConfChangeType{raftpb.ConfChangeAddNode, raftpb.ConfChangeAddLearnerNode, raftpb.ConfChangeUpdateNode}

func changeIn(entry *raftpb.Entry) (rejoin.Change, error) {
	change := new(raftpb.ConfChange)
	if err := proto.Unmarshal(entry.Data, change); err != nil {
		return rejoin.Change{}, err
	}
	if !slices.Contains(changeTypes, change.GetType()) {
		return rejoin.Change{}, fmt.Errorf("%w: a change of membership of type %v", node.ErrForeign, change.GetType())
	}
	rest := new(wire.Membership)
	err := proto.Unmarshal(change.Context, rest)
	return decodeChange(rest), err
}

// entryFor is the inverse of changeIn.
func entryFor(change rejoin.Change) (*raftpb.ConfChange, error) {
	rest, err := proto.Marshal(encodeChange(change))
	return &raftpb.ConfChange{Type: changeTypes[0].Enum(), NodeId: new(uint64(rejoin.Nobody)), Context: rest}, err
}

func generationOf(monitor *node.Peer) rejoin.Generation {
	return rejoin.Generation(monitor.Incarnation / incarnation.Generation)
}

func encodeChange(change rejoin.Change) *wire.Membership {
	encoded := &wire.Membership{Succeeded: uint32(change.Succeeded)}
	for _, generation := range change.Generations {
		encoded.Generations = append(encoded.Generations, uint32(generation))
	}
	return encoded
}

func decodeChange(change *wire.Membership) rejoin.Change {
	decoded := rejoin.Change{Succeeded: rejoin.ID(change.GetSucceeded())}
	for id := range min(len(change.GetGenerations()), len(decoded.Generations)) {
		decoded.Generations[id] = rejoin.Generation(change.Generations[id])
	}
	return decoded
}

// tail follows Raft's log as Raft hands it over to be saved, which is before any of it is
// acknowledged or sent to a peer.
type tail struct {
	last rejoin.Position
	// used is as in rejoin.Standing.
	used bool
	// changes are those of membership, oldest first. The first is always that of the
	// snapshot or a later one that has been applied.
	changes []placedChange
}

type placedChange struct {
	rejoin.Change
	index uint64
}

// follow takes a snapshot, which may be nil, and entries that replace any at their indexes.
func (t *tail) follow(snapshot *raftpb.Snapshot, entries []*raftpb.Entry) error {
	if snapshot != nil {
		state := new(wire.State)
		if err := proto.Unmarshal(snapshot.Data, state); err != nil {
			return err
		}
		t.last = positionOf(snapshot.GetMetadata())
		t.used = t.last.Index > rejoin.GenesisIndex
		t.changes = []placedChange{{Change: decodeChange(state.Membership)}}
	}
	if len(entries) == 0 {
		return nil
	}
	t.changes = slices.DeleteFunc(t.changes, func(c placedChange) bool { return c.index >= entries[0].GetIndex() })
	for _, entry := range entries {
		t.last = positionOf(entry)
		t.used = t.used || len(entry.Data) > 0
		if entry.GetType() == raftpb.EntryNormal {
			continue
		}
		change, err := changeIn(entry)
		if err != nil {
			return err
		}
		t.changes = append(t.changes, placedChange{change, entry.GetIndex()})
	}
	return nil
}

// roster returns the membership, given the last index that has been applied.
func (t *tail) roster(applied uint64) rejoin.Roster {
	for len(t.changes) > 1 && t.changes[1].index <= applied {
		t.changes = t.changes[1:]
	}
	last := t.changes[len(t.changes)-1]
	return rejoin.Roster{Last: last.Change, Pending: last.index > applied}
}

// placed is anything that names an entry of the log.
type placed interface {
	GetTerm() uint64
	GetIndex() uint64
}

func positionOf(p placed) rejoin.Position {
	return rejoin.Position{Term: rejoin.Term(p.GetTerm()), Index: rejoin.Index(p.GetIndex())}
}

// logPositionIn returns the end of a candidate's log, or the entry that those of a message follow.
func logPositionIn(message *raftpb.Message) rejoin.Position {
	return rejoin.Position{Term: rejoin.Term(message.GetLogTerm()), Index: rejoin.Index(message.GetIndex())}
}

func encodePosition(p rejoin.Position) *wire.Position {
	return &wire.Position{Term: uint64(p.Term), Index: uint64(p.Index)}
}

func (r *replica) roster() rejoin.Roster {
	if r.lacksFounders() {
		return rejoin.Roster{Last: *r.m.joiner.founders}
	}
	return r.tail.roster(r.m.applied.Index)
}

// counts reports whether a peer is the copy that the log names.
func (r *replica) counts(peer rejoin.ID) bool { return r.m.joiner.gate.Counts(peer, r.roster()) }

// meet reports whether a copy of a peer is the latest that is known. Nothing from another is heeded.
// It is asked of every message.
func (r *replica) meet(peer *node.Peer) bool {
	id := r.m.idOf(peer.ID)
	generation := generationOf(peer)
	if generation < decodeChange(r.m.state.Membership).Generations[id] {
		return false
	}
	current := r.meetGeneration(id, generation)
	if current {
		r.hear(id)
	}
	return current
}

func (r *replica) meetGeneration(id rejoin.ID, generation rejoin.Generation) (current bool) {
	current, succeeds := r.m.joiner.gate.Meet(id, generation)
	if succeeds && r.acknowledgedBy(id).Index > 0 {
		r.startOver()
	}
	return current
}

// unsucceeded returns the monitors that the committed layout moves, and whose successions are not committed.
//
// Until they are, no warden hears of the layout, so the old copy runs on. Were it stopped first, neither copy
// could help to admit a peer whose machine had rebooted, and among three no succession could be committed without that peer.
func (m *Monitor) unsucceeded() []rejoin.ID { return m.unsucceededIn(m.state.Layout) }

func (m *Monitor) unsucceededIn(layout *wire.CellLayout) (monitors []rejoin.ID) {
	recorded := decodeChange(m.state.Membership).Generations
	for i, name := range m.cell.Monitors {
		if generationIn(layout, name) > recorded[i+1] {
			monitors = append(monitors, m.idOf(name))
		}
	}
	return monitors
}

func generationIn(layout *wire.CellLayout, monitor string) rejoin.Generation {
	return rejoin.Generation(layout.Node(monitor).GetMoves())
}

// stayingMajority returns the monitors that are not leaving and hold the leader's log up to an index, or nil if they are no majority.
func (r *replica) stayingMajority(leaving []rejoin.ID, index uint64) (staying []rejoin.ID) {
	for _, name := range r.m.cell.Monitors {
		id := r.m.idOf(name)
		if !slices.Contains(leaving, id) && (id == r.m.self() || r.counts(id) && r.matched(id) >= index) {
			staying = append(staying, id)
		}
	}
	if len(staying) <= len(r.m.cell.Monitors)/2 {
		return nil
	}
	return staying
}

// expectSuccessors has a leader treat the successors that the layout names as met, or hand the lead over if it has one itself.
// It first waits for a majority of monitors that stay to show that they still take entries.
func (r *replica) expectSuccessors() {
	l, leaving := r.m.leader, r.m.unsucceeded()
	if leaving == nil {
		l.moving.noticedAt = 0
		return
	}
	l.moving.noticedAt = cmp.Or(l.moving.noticedAt, r.m.applied.Index)
	staying := r.stayingMajority(leaving, l.moving.noticedAt)
	switch {
	case staying == nil:
	case !slices.Contains(leaving, r.m.self()):
		for _, id := range leaving {
			r.meetGeneration(id, generationIn(r.m.state.Layout, r.m.nameOf(id)))
		}
	case !r.handingOver():
		if i := slices.IndexFunc(staying, r.mayOffer); i >= 0 {
			r.handOver(staying[i])
		}
	}
}

// changeMembership has a leader put a follower that has moved in the place of its old copy.
func (r *replica) changeMembership() {
	if r.m.leader == nil {
		return
	}
	r.expectSuccessors()
	if !r.leads() {
		r.m.stepDown()
		r.run()
		return
	}
	change, due := r.roster().Next(r.m.joiner.gate.Met())
	if r.lacksFounders() {
		change, due = *r.m.joiner.founders, true
	}
	if !due {
		return
	}
	entry, err := entryFor(change)
	if err != nil {
		r.m.env.Fail(err)
		return
	}
	err = r.raft.ProposeConfChange(entry)
	if err != nil {
		return // the lead is being handed over
	}
	if change.Succeeded != rejoin.Nobody {
		r.m.env.Log().Info("recording a move", "monitor", r.m.nameOf(change.Succeeded), "generation", change.Generations[change.Succeeded])
	}
	r.run()
}
