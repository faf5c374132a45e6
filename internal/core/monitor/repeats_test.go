package monitor

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/monitor/census"
	"ledgerline/internal/core/monitor/fitness"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// desk is a monitor's surroundings. It counts the rounds that are sent to executors.
type desk struct {
	node.Env
	roundBytes int
	lastRound  uint64
}

func (*desk) Self() *node.Peer     { return &node.Peer{ID: "m1"} }
func (*desk) Log() *slog.Logger    { return slog.New(slog.DiscardHandler) }
func (*desk) Random([]byte)        {}
func (*desk) Now() time.Duration   { return 0 }
func (*desk) Slept() time.Duration { return 0 }
func (*desk) Missed() node.Ticks   { return 0 }
func (*desk) Sign([]byte) []byte   { return nil }

func (d *desk) Send(_ string, m *wire.Message) {
	for _, delivery := range m.GetDeliveries().GetDeliveries() {
		d.roundBytes, d.lastRound = d.roundBytes+len(delivery.Round), delivery.Number
	}
}

// newLongLog returns a leader with so many rounds of 64 KiB, on which its one seat has voted.
func newLongLog(t *testing.T, d *desk, rounds uint64) *leader {
	cell := &node.Cell{Monitors: []string{"m1"}, Executors: []node.Member{{ID: "e1"}}}
	m := &Monitor{env: d, cell: cell, census: census.New(), state: state.Genesis(), applied: new(wire.Position)}
	m.fitness = fitness.New(cell, "m1")
	data, _ := proto.Marshal(&wire.Round{Rules: uint32(meta.OldestRules), Writes: []*wire.Bundle{{Calls: make([]byte, 64<<10)}}})
	for index := range rounds {
		if err := m.apply([]*raftpb.Entry{{Index: new(index + 1), Data: data}}); err != nil {
			t.Fatal(err)
		}
	}
	m.state.Seats[0] = &wire.Seat{Executor: "e1", AfterRound: rounds}
	return newLeader(m)
}

// askFromTheStart is a new subscription, on a new link.
func askFromTheStart(l *leader) {
	seat := &node.Peer{ID: "e1", Kind: node.Executor}
	l.link(seat, false)
	l.subscribe(seat, &wire.Status{Subscription: 1, WantedRound: 1, WantedCertificate: 1})
	l.feeds[seat.ID].proof = 0
}

func TestASeatCannotAskForTheLogAgainAndAgain(t *testing.T) {
	const rounds, most = 4000, 100 << 20
	d := new(desk)
	l := newLongLog(t, d, rounds)
	for ; l.ticks < node.Second; l.ticks++ {
		if l.ticks%idleTicks == 0 {
			askFromTheStart(l)
		}
		l.deliver()
	}
	if d.roundBytes > most {
		t.Errorf("a seat was sent %d MiB of old rounds in a second", d.roundBytes>>20)
	}
	for ; l.ticks < 10*node.Second; l.ticks++ {
		l.deliver()
	}
	if d.lastRound != rounds {
		t.Errorf("a seat that asked once more was left at round %d", d.lastRound)
	}
}

func TestReadsCountAgainstASeatsWindow(t *testing.T) {
	const rounds, readBytes = 100, 1 << 20
	d := new(desk)
	l := newLongLog(t, d, 1)
	l.leader = l
	for range rounds {
		data, err := proto.Marshal(&wire.Round{Rules: uint32(meta.OldestRules)})
		l.inFlight = append(l.inFlight, proposal{})
		l.past.readBytes += readBytes // as placeReads does
		if err := errors.Join(err, l.apply([]*raftpb.Entry{{Index: new(l.applied.Index + 1), Data: data}})); err != nil {
			t.Fatal(err)
		}
	}
	askFromTheStart(l)
	if l.deliver(); d.lastRound < 2 || d.lastRound > 2+windowBytes/readBytes {
		t.Errorf("a seat that has voted on round 1 was sent the rounds through %d, with a megabyte of reads each", d.lastRound)
	}
}
