package fault

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// pace holds the rounds that an executor has been sent and has not taken yet.
//
// All are from one link and one subscription, in order, and each message has one
// round, one preview, or the reads between two rounds. The leader bounds how many it sends ahead.
type pace struct {
	from    *node.Peer
	waiting lane
	// tookAt is when a trickler or a lurcher last took any.
	tookAt time.Duration
}

// forget drops what came over a link that has gone down.
func (p *pace) forget(peer *node.Peer) {
	if p.from != nil && p.from.ID == peer.ID {
		p.waiting = lane{}
	}
}

func (p *pace) add(from *node.Peer, m *wire.Deliveries, now time.Duration) {
	if len(p.waiting.held) > 0 && (p.from != from || p.first().Subscription != m.Subscription) {
		p.waiting = lane{}
	}
	p.from = from
	hold := func(part *wire.Deliveries) {
		part.Subscription = m.Subscription
		p.waiting.held = append(p.waiting.held, held{carrying(part), now})
	}
	placements := m.Placements
	holdReadsBefore := func(round uint64) {
		count := sort.Search(len(placements), func(i int) bool { return placements[i].Round >= round })
		if count > 0 {
			hold(&wire.Deliveries{Placements: placements[:count]})
			placements = placements[count:]
		}
	}
	for _, d := range m.Deliveries {
		holdReadsBefore(d.Number)
		hold(&wire.Deliveries{Deliveries: []*wire.Delivery{d}})
	}
	holdReadsBefore(math.MaxUint64)
	if m.Preview != nil {
		hold(&wire.Deliveries{Preview: m.Preview})
	}
}

func (p *pace) first() *wire.Deliveries { return p.waiting.held[0].message.GetDeliveries() }

// deliver gives the actor a message that has crossed its link, unless that has rounds to hold back.
func (n *Node) deliver(from *node.Peer, m *wire.Message) {
	if view := m.GetView(); view != nil {
		n.in.setPost(postIn(view, n.Self().ID))
	}
	rounds := m.GetDeliveries()
	if rounds.GetResend() != nil && n.in.strikes(AnswerChecked) {
		rounds = proto.CloneOf(rounds)
		rounds.Resend = nil
		m = carrying(rounds)
	}
	if rounds == nil || !n.in.strike(n.pacing()) && len(n.pace.waiting.held) == 0 {
		n.actor.Receive(from, m)
		return
	}
	if rounds.Resend != nil {
		n.actor.Receive(from, carrying(&wire.Deliveries{Resend: rounds.Resend, Subscription: rounds.Subscription}))
	}
	if len(rounds.Deliveries)+len(rounds.Placements) > 0 || rounds.Preview != nil {
		n.pace.add(from, rounds, n.Env.Now())
	}
}

func carrying(d *wire.Deliveries) *wire.Message {
	return &wire.Message{Body: &wire.Message_Deliveries{Deliveries: d}}
}

func postIn(view *wire.View, executor string) Post {
	place := slices.IndexFunc(view.Seats, func(seat *wire.Seat) bool { return seat.GetExecutor() == executor })
	switch {
	case place < 0:
		return ""
	case place < wire.SeatCount:
		return Holder
	}
	return Challenger
}

func (n *Node) pacing() *Setting {
	return cmp.Or(n.in.find(Trickle), n.in.find(Lurch), n.in.find(Lag))
}

// takeRounds gives the actor the rounds whose time has come.
func (n *Node) takeRounds() {
	p := &n.pace
	now := n.Env.Now()
	s := n.pacing()
	take := func(m *wire.Message) { n.actor.Receive(p.from, m) }
	switch {
	case s == nil:
		p.tookAt = now
		p.waiting.release(now, take)
	case s.Kind == Lag:
		p.waiting.release(now-s.Span, take)
	case now-p.tookAt < s.Span:
	case s.Kind == Lurch:
		p.tookAt = now
		p.waiting.release(now, take)
	case len(p.waiting.held) > 0:
		if len(p.first().Deliveries) > 0 {
			p.tookAt = now
		}
		m := p.waiting.held[0].message
		p.waiting.held = p.waiting.held[1:]
		take(m)
	}
}
