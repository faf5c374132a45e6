package monitor

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// A seat is sent at most this much beyond its last vote.
	windowRounds = 4096
	windowBytes  = 24 << 20
	// maxDeliveryBytes bounds one message of rounds.
	maxDeliveryBytes = 4 << 20
	maxCertificates  = 256
	// A seat that is shedTicks behind is sent only settled rounds, whose reads it may be spared.
	shedTicks = 4 * node.Tenth / 10
	// It gets all once the others have settled nothing for needTicks, or it would take its lag twice to stand in.
	// That is longer than busy seats usually pause, and with judge.BehindTicks it stays under deadlockTicks.
	needTicks = 3 * node.Tenth / 2
	// A seat whose replies are queueing has its reads held back for cloggedTicks: longer than the others' queue, and too short to be behind.
	cloggedTicks = 3 * node.Tenth
)

// feed is the stream of rounds to one executor.
type feed struct {
	subscription uint64
	from, next   uint64
	// placement is the number of the next that it is to be sent, or spared.
	placement uint64
	// The rounds from next through previewed were sent when they were proposed.
	previewed uint64
	// proof is a round proposed after the subscription. Nothing is sent until it is
	// committed, so a leader that has been replaced cannot hand out its last rounds late.
	proof uint64
	// An executor is obliged only so often, so that asking cannot become an attack.
	subscribedAt, certificatesAt node.Ticks
}

// subscribe restarts an executor's feed if it asks, and sends it the
// certificates that it lacks.
func (l *leader) subscribe(from *node.Peer, status *wire.Status) {
	f := l.feeds[from.ID]
	if f == nil {
		f = &feed{subscribedAt: -node.Second, certificatesAt: -node.Second}
		l.feeds[from.ID] = f
	}
	if f.subscription != status.Subscription && l.ticks-f.subscribedAt >= idleTicks {
		f.subscribedAt = l.ticks
		f.subscription, f.from, f.next, f.previewed = status.Subscription, status.WantedRound, status.WantedRound, 0
		// It has had all that precedes its last round. The reads after that may have been lost.
		f.placement = l.placed.firstAfter(max(status.WantedRound, 1) - 1)
		f.proof, l.roundDue = l.state.Round+uint64(len(l.inFlight))+1, true
	}
	if l.ticks-f.certificatesAt >= idleTicks && status.WantedCertificate <= l.state.Certified {
		f.certificatesAt = l.ticks
		l.sendCertificates(from.ID, max(status.WantedCertificate, l.state.Forgotten()))
	}
}

func (l *leader) sendCertificates(executor string, first uint64) {
	certificates := new(wire.Certificates)
	for number := first; number <= min(l.state.Certified, first+maxCertificates); number++ {
		certificates.Certificates = append(certificates.Certificates, l.state.Checkpoint(number))
	}
	l.env.Send(executor, &wire.Message{Body: &wire.Message_Certificates{Certificates: certificates}})
}

// deliver sends every seat the committed rounds that it has room for.
func (l *leader) deliver() {
	for i, seat := range l.state.Seats {
		if seat.Empty() {
			continue
		}
		if f := l.feeds[seat.Executor]; f != nil && f.next != 0 && f.proof <= l.state.Round {
			last := l.state.Round
			var patience node.Ticks
			if l.judge.Behind(i) > shedTicks && l.judge.Stalled() < needTicks {
				last = l.judge.Settled()
				patience = l.judge.Behind(i) / 2
			}
			if l.obligations.Clogged(seat) && l.judge.Stalled() < needTicks {
				patience = max(patience, cloggedTicks)
			}
			for l.deliverSome(seat.Executor, f, max(l.judge.Voted(i)+1, f.from), last, patience) {
			}
		}
	}
	for _, executor := range l.cell.Executors {
		l.deliverReplay(executor.ID)
	}
}

// deliverReplay does the same for a standby that replays disputed rounds, if it is one.
func (l *leader) deliverReplay(executor string) {
	replay := l.control.Certifier.Replay(executor)
	if replay == nil || l.state.SeatOf(executor) >= 0 {
		return
	}
	f, replayed := l.feeds[executor], l.census.Of(executor).Status.GetReplayed()
	if f == nil || f.next == 0 || f.proof > l.state.Round || replayed.GetSerial() != replay.Serial {
		return
	}
	for l.deliverSome(executor, f, max(min(replayed.Round, replay.LastRound)+1, f.from), replay.LastRound, 0) {
	}
}

// deliverSome sends one message. It holds reads back for up to patience, to see
// whether they get answered without this executor, which is busy anyway.
func (l *leader) deliverSome(executor string, f *feed, unvoted, last uint64, patience node.Ticks) (more bool) {
	var out shipment
	seated := l.state.SeatOf(executor) >= 0 // a replay answers nobody
	for ; (!seated || l.placed.pick(f, &out, patience, l.ticks)) && f.next <= last && out.bytes < maxDeliveryBytes; f.next++ {
		round, oldest := l.past.round(f.next), l.past.round(min(unvoted, f.next))
		if round == nil || oldest == nil || round.Number-oldest.Number >= windowRounds ||
			round.bytesSince(oldest) >= windowBytes || !l.repeats[executor].allow(round, unvoted-1, l.ticks) {
			break
		}
		delivery := l.signDelivery(round)
		if f.next > f.previewed {
			delivery.Round = round.Round
		}
		out.rounds = append(out.rounds, delivery)
		out.bytes += len(delivery.Round)
	}
	if out.rounds != nil || out.placements != nil {
		l.sendRounds(executor, &wire.Deliveries{Deliveries: out.rounds, Placements: out.placements, Subscription: f.subscription})
	}
	l.tellSpared(executor, out.spared)
	return out.bytes >= maxDeliveryBytes
}

// shipment is one message to a seat, while it is being filled.
type shipment struct {
	rounds     []*wire.Delivery
	placements []*wire.Placement
	bytes      int
	spared     []*wire.Bundle
}

// tellSpared keeps the gateways from holding an executor to reads that it was not sent.
func (l *leader) tellSpared(executor string, bundles []*wire.Bundle) {
	for _, gateway := range l.cell.Gateways {
		var ids []uint64
		for _, b := range bundles {
			if b.Gateway == gateway {
				ids = append(ids, b.Id)
			}
		}
		// One that has not said what it has answered on its present link keeps no account.
		if ids != nil && l.answeredBelow[gateway] != 0 {
			l.env.Send(gateway, &wire.Message{Body: &wire.Message_Spared{Spared: &wire.Spared{Executor: executor, Bundles: ids}}})
		}
	}
}

// preview shows a round that has just been proposed to the seats that have been
// sent all before it, so that they fetch its records while Raft commits it.
func (l *leader) preview(p *wire.Preview) {
	for i, seat := range l.state.Seats {
		f := l.feeds[seat.Executor]
		if f != nil && f.proof <= l.state.Round && f.next > l.state.Round && max(f.next, f.previewed+1) == p.Number &&
			l.judge.Behind(i) <= shedTicks {
			f.previewed = p.Number
			l.sendRounds(seat.Executor, &wire.Deliveries{Preview: p, Subscription: f.subscription})
		}
	}
}

func (l *leader) sendRounds(executor string, d *wire.Deliveries) {
	l.env.Send(executor, &wire.Message{Body: &wire.Message_Deliveries{Deliveries: d}})
}
