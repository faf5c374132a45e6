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
	needTicks = 2
	// maxReadRounds bounds the rounds whose reads are held.
	maxReadRounds = 16384
)

// feed is the stream of rounds to one executor.
type feed struct {
	subscription uint64
	from, next   uint64
	// The rounds from next through ahead were sent before their commit.
	ahead uint64
	epoch uint64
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
		f.subscribedAt, f.ahead = l.ticks, 0
		f.subscription, f.from, f.next = status.Subscription, status.WantedRound, status.WantedRound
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
	everyone := l.state.Round
	for i, seat := range l.state.Seats {
		if seat.Empty() {
			continue
		}
		everyone = min(everyone, l.judge.Voted(i))
		if f := l.feeds[seat.Executor]; f != nil && f.next != 0 {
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
		if round != nil && f.next <= f.ahead {
			deliveries = append(deliveries, &wire.Delivery{Number: round.Number, Hash: round.Hash})
			continue
		}
		if round == nil || oldest == nil || round.Number-oldest.Number >= windowRounds ||
			round.bytesBefore-oldest.bytesBefore >= windowBytes {
			break
		}
		delivery, readBytes := l.reads.attach(round.Delivery, l.judge.Settled())
		deliveries = append(deliveries, delivery)
		size += len(delivery.Round) + readBytes
		more = size >= maxDeliveryBytes
	}
	if deliveries != nil {
		l.env.Send(executor, &wire.Message{Body: &wire.Message_Deliveries{Deliveries: &wire.Deliveries{Deliveries: deliveries}}})
	}
	return more
}

// foresee returns the delivery that the round being proposed will have if it is committed.
func (l *leader) foresee(round *wire.Round, data []byte, reads [][]byte) *wire.Delivery {
	ahead := uint64(len(l.inFlight)) + 1
	d := &wire.Delivery{
		Number: l.state.Round + ahead, PreviousHash: l.state.Hash, Round: data, Reads: reads, Tentative: true,
		Position: &wire.Position{Term: l.term, Index: l.applied.Index + ahead},
	}
	if n := len(l.inFlight); n > 0 {
		d.PreviousHash = l.inFlight[n-1].tentative.Hash
	}
	if round.GetControl().GetCut() {
		d.Cuts = l.state.LastCut() + 1 // at most one control entry is in flight
	}
	d.Hash = wire.RoundHash(d.PreviousHash, d.Number, data)
	return d
}

// deliverAhead sends the proposed rounds to each seat that has all the committed ones.
func (l *leader) deliverAhead() {
	for _, seat := range l.state.Seats {
		f := l.feeds[seat.Executor]
		if f == nil || f.next != l.state.Round+1 {
			continue
		}
		var deliveries []*wire.Delivery
		for _, p := range l.inFlight {
			if p.tentative.Number > f.ahead {
				deliveries, f.ahead = append(deliveries, p.tentative), p.tentative.Number
			}
		}
		if deliveries != nil {
			l.env.Send(seat.Executor, &wire.Message{Body: &wire.Message_Deliveries{Deliveries: &wire.Deliveries{Deliveries: deliveries}}})
		}
	}
}

// reads holds the calls of the read bundles of this leader's latest rounds. If
// the leader falls they are lost, and their clients ask again.
type reads struct {
	rounds []roundReads
}

type roundReads struct {
	delivery *wire.Delivery
	bytes    int
	probed   bool
}

func (r *reads) add(d *wire.Delivery, round *wire.Round, calls [][]byte) {
	held := roundReads{
		delivery: &wire.Delivery{
			Number: d.Number, PreviousHash: d.PreviousHash, Round: d.Round, Position: d.Position, Cuts: d.Cuts, Reads: calls, Hash: d.Hash,
		},
		probed: slices.ContainsFunc(round.Reads, (*wire.Bundle).GetProbe),
	}
	for _, bundle := range calls {
		held.bytes += len(bundle)
	}
	r.rounds = append(r.rounds, held)
}

// attach returns a round with its reads, unless two seats have answered them
// already: a seat that is behind catches up sooner without.
func (r *reads) attach(d *wire.Delivery, settled uint64) (*wire.Delivery, int) {
	if len(r.rounds) == 0 || d.Number < r.rounds[0].delivery.Number {
		return d, 0
	}
	held := r.rounds[d.Number-r.rounds[0].delivery.Number]
	if d.Number <= settled && !held.probed {
		return d, 0
	}
	return held.delivery, held.bytes
}

func (r *reads) drop(through uint64) {
	for len(r.rounds) > 0 && (r.rounds[0].delivery.Number <= through || len(r.rounds) > maxReadRounds) {
		r.rounds[0] = roundReads{}
		r.rounds = r.rounds[1:]
	}
}
