package monitor

import (
	"slices"

	"ledgerline/internal/node"
	"ledgerline/internal/wire"
)

const (
	// A seat is sent at most this much beyond its last vote.
	windowRounds = 4096
	windowBytes  = 24 << 20
	// maxDeliveryBytes bounds one message of rounds.
	maxDeliveryBytes = 4 << 20
	maxCertificates  = 256
	// A seat that is shedTicks behind is sent only settled rounds, without their
	// reads, unless the others have settled nothing for needTicks.
	shedTicks = 4 * node.Tenth / 10
	needTicks = 3
	// maxReadRounds bounds the rounds whose reads are held.
	maxReadRounds = 16384
)

// feed is the stream of rounds to one executor.
type feed struct {
	subscription uint64
	from, next   uint64
	epoch        uint64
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
		f.proof, l.roundDue = l.state.Round+uint64(len(l.inFlight))+1, true
		// A machine starts once in a tenure, so only that start excuses anything.
		if seat := l.judge.SeatOf(from); seat >= 0 && f.next != 0 && f.epoch != l.state.Seats[seat].Epoch {
			f.epoch = l.state.Seats[seat].Epoch
			l.judge.Excuse(from.ID, l.clock.LeaseTime())
		}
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
	l.reads.settle(l.judge.Settled())
	everyone := l.state.Round
	for i, seat := range l.state.Seats {
		if seat.Empty() {
			continue
		}
		everyone = min(everyone, l.judge.Voted(i))
		if f := l.feeds[seat.Executor]; f != nil && f.next != 0 && f.proof <= l.state.Round {
			last := l.state.Round
			if l.judge.Behind(i) > shedTicks && l.judge.Stalled() < needTicks {
				last = l.judge.Settled()
			}
			for l.deliverSome(seat.Executor, f, max(l.judge.Voted(i)+1, f.from), last) {
			}
		}
	}
	l.reads.drop(everyone)
}

func (l *leader) deliverSome(executor string, f *feed, unvoted, last uint64) (more bool) {
	var deliveries []*wire.Delivery
	for size := 0; !more && f.next <= last; f.next++ {
		round, oldest := l.history.round(f.next), l.history.round(min(unvoted, f.next))
		if round == nil || oldest == nil || round.Number-oldest.Number >= windowRounds ||
			round.bytesBefore-oldest.bytesBefore >= windowBytes || !l.repeats[executor].allow(round, unvoted-1, l.ticks) {
			break
		}
		delivery, readBytes := l.reads.attach(round.Delivery)
		if f.next <= f.previewed {
			delivery, readBytes = with(delivery, nil, nil), 0
		}
		deliveries = append(deliveries, delivery)
		size += len(delivery.Round) + readBytes
		more = size >= maxDeliveryBytes
	}
	if deliveries != nil {
		l.feed(executor, &wire.Deliveries{Deliveries: deliveries, Subscription: f.subscription})
	}
	return more
}

// preview shows a round that has just been proposed to the seats that have been
// sent all before it, so that they fetch its records while Raft commits it.
func (l *leader) preview(p *wire.Preview) {
	for i, seat := range l.state.Seats {
		f := l.feeds[seat.Executor]
		if f != nil && f.proof <= l.state.Round && f.next > l.state.Round && max(f.next, f.previewed+1) == p.Number &&
			l.judge.Behind(i) <= shedTicks {
			f.previewed = p.Number
			l.feed(seat.Executor, &wire.Deliveries{Preview: p, Subscription: f.subscription})
		}
	}
}

func (l *leader) feed(executor string, d *wire.Deliveries) {
	l.env.Send(executor, &wire.Message{Body: &wire.Message_Deliveries{Deliveries: d}})
}

// reads holds the calls of the read bundles of this leader's latest rounds. If
// the leader falls they are lost, and their clients ask again.
type reads struct {
	rounds []roundReads
	// Of the rounds through settled, only those with probes still have their calls.
	settled uint64
}

type roundReads struct {
	delivery *wire.Delivery
	bytes    int
	probed   bool
}

func (r *reads) add(d *wire.Delivery, round *wire.Round, calls [][]byte) {
	held := roundReads{delivery: with(d, d.Round, calls), probed: slices.ContainsFunc(round.Reads, (*wire.Bundle).GetProbe)}
	for _, bundle := range calls {
		held.bytes += len(bundle)
	}
	r.rounds = append(r.rounds, held)
}

// settle lets go of the reads that two seats have answered. A seat that is behind
// catches up sooner without them, and one that dawdles cannot make the leader hoard them.
func (r *reads) settle(through uint64) {
	if len(r.rounds) == 0 {
		return
	}
	first := r.rounds[0].delivery.Number
	for number := max(r.settled+1, first); number <= through; number++ {
		if held := &r.rounds[number-first]; !held.probed {
			held.delivery, held.bytes = with(held.delivery, held.delivery.Round, nil), 0
		}
	}
	r.settled = through
}

// with returns a copy that has other contents, since a message that has been sent must not change.
func with(d *wire.Delivery, round []byte, reads [][]byte) *wire.Delivery {
	return &wire.Delivery{
		Number: d.Number, PreviousHash: d.PreviousHash, Hash: d.Hash, Position: d.Position, Cuts: d.Cuts,
		Round: round, Reads: reads,
	}
}

// attach returns a round with the reads that are still held, and their size.
func (r *reads) attach(d *wire.Delivery) (*wire.Delivery, int) {
	if len(r.rounds) == 0 || d.Number < r.rounds[0].delivery.Number {
		return d, 0
	}
	held := r.rounds[d.Number-r.rounds[0].delivery.Number]
	return held.delivery, held.bytes
}

func (r *reads) drop(through uint64) {
	for len(r.rounds) > 0 && (r.rounds[0].delivery.Number <= through || len(r.rounds) > maxReadRounds) {
		r.rounds[0] = roundReads{}
		r.rounds = r.rounds[1:]
	}
}
