package sim

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// excuseLasts is how long after its trouble an executor may still be found late:
// a link may take 3 s to break, and an omission runs for 2 s.
const excuseLasts = 5 * time.Second

// plight is what the storm has done to a site, and so what the cell may do to it.
type plight struct {
	// lied is set for good at a variant's first lie, and diskHarmed at a disk's first loss.
	lied, diskHarmed bool
	// refilling is set from the loss of its machine's disk until its store is current again.
	refilling bool
	// rebuilding is set from its warden's giving it an empty folder until its store is current.
	rebuilding bool
	// rebuilt is set for good at its first empty folder.
	rebuilt bool
	// status is the last that it sent.
	status *wire.Status
	// troubles are the times in which it could not be expected to keep up.
	troubles []interval
	// stopped lists the instances that were killed or failed, and ordered says that an
	// administrator has turned on it.
	stopped []uint64
	ordered bool
	// held is set once a view has given it a seat. A challenger's replies count for nothing until then.
	held bool

	outages, garbling int
	storeStallsUntil  time.Duration
}

// previewBy names a round that a monitor showed before its commit.
type previewBy struct {
	monitor string
	round   uint64
}

type interval struct{ from, to time.Duration }

// watch shows the oracle a message as it is sent.
func (o *oracle) watch(from *process, to *site, m *wire.Message) {
	switch body := m.Body.(type) {
	case *wire.Message_Submission:
		for _, b := range body.Submission.Bundles {
			o.submitted(b, body.Submission.Term)
		}
	case *wire.Message_Deliveries:
		for _, d := range body.Deliveries.Deliveries {
			o.handedOut(handout{from.self.ID, d}, to)
		}
		for _, p := range body.Deliveries.Placements {
			o.placed(p)
		}
		if p := body.Deliveries.Preview; p != nil {
			o.previews[previewBy{from.self.ID, p.Number}] = p.Round
		}
	case *wire.Message_LeadCheck:
		o.checks.sentAt[body.LeadCheck.Nonce] = o.w.now
	case *wire.Message_LeadAnswer:
		o.checks.answered[followerIn{from.self.ID, body.LeadAnswer.Term}] = o.checks.sentAt[body.LeadAnswer.Nonce]
	case *wire.Message_Replies:
		o.replied(from, to, body.Replies)
	case *wire.Message_View:
		o.viewed(body.View)
	case *wire.Message_Status:
		from.site.status = body.Status
		o.followRefill(from.site, body.Status)
		o.stated(from, body.Status.Durability)
		if body.Status.Phase == wire.Status_WHOLE && !from.site.lied && !o.holds(from.store, body.Status.Applied) {
			o.w.violate(Identical, "the store of %s is wrong at checkpoint %d", from.self.ID, body.Status.Applied)
		}
	}
}

// followRefill ends the excuse of an executor that could not vote for lack of its
// store. Without a leader, that may be long after the disk was lost.
func (o *oracle) followRefill(s *site, status *wire.Status) {
	if status.Phase == wire.Status_WHOLE && status.Applied >= o.view.GetCertified() {
		s.refilling = false
		s.rebuilding = false
	}
}

// holds reports whether a store was right at a checkpoint. One that was filled in
// a cell at rest has been told no number.
func (o *oracle) holds(s *store, checkpoint uint64) bool {
	sum, ok := s.sums[checkpoint]
	if !ok {
		sum = s.sums[0]
	}
	return sum == o.checkpoints[checkpoint].sum
}

func (o *oracle) replied(from *process, to *site, replies *wire.Replies) {
	gateway := replies.Gateway
	if to.Kind == node.Gateway {
		gateway = to.ID
	}
	for _, reply := range replies.Replies {
		b := o.bundles[bundleID{gateway, reply.Bundle}]
		if b == nil {
			continue
		}
		b.ballots = append(b.ballots, ballot{from.site, slices.Collect(wire.Items(reply.Replies))})
		// A run with costs cuts no power, and this check would take most of its time.
		if !o.w.hasCosts() && !from.site.lied && !b.calls[0].Op.IsRead() && !from.hasJournaled(reply.RoundHash) {
			o.w.violate(Durable, "%s answered a write before round %d was synced to its journal", from.self.ID, reply.Round)
		}
	}
}

func (o *oracle) viewed(view *wire.View) {
	if view == o.view {
		return
	}
	for i, seat := range view.Seats[:wire.SeatCount] {
		if !seat.Empty() {
			o.w.byID[seat.Executor].held = true
		}
		for _, other := range view.Seats[:i] {
			if !seat.Empty() && !other.Empty() && o.w.byID[seat.Executor].Variant == o.w.byID[other.Executor].Variant {
				o.w.violate(Diverse, "%s and %s are both seated in epoch %d", seat.Executor, other.Executor, view.Epoch)
			}
		}
	}
	if view.Supersedes(o.view) {
		if view.Round < uint64(len(o.rounds)) && !o.w.mayElectStale {
			o.w.violate(Durable, "%s leads from round %d, although %d have been delivered", view.Leader, view.Round, len(o.rounds))
		}
		if view.Voting != o.view.GetVoting() {
			o.w.note(view.Leader, "%d seats vote at round %d, checkpoint %d", view.Voting, view.Round, view.Certified)
		}
		o.view, o.viewAt = view, o.w.now
	}
}

// ejected demands a cause for an ejection that was ordered at the given time.
func (o *oracle) ejected(e *wire.Ejection, at time.Duration) {
	o.w.count("ejections: " + e.Reason.String())
	s := o.w.byID[e.Executor]
	deserved := s.lied
	switch e.Reason {
	case wire.Ejection_DEAD:
		deserved = deserved || slices.ContainsFunc(s.stopped, func(instance uint64) bool { return instance >= e.Instance }) || s.troubled(at, o.w.now) ||
			s.refilling && (s.running == nil || s.running.instance != e.Instance)
	case wire.Ejection_LATE, wire.Ejection_SILENT:
		deserved = deserved || s.troubled(at, o.w.now) || s.refilling
	case wire.Ejection_DAMAGED:
		deserved = deserved || s.diskHarmed || len(s.stopped) >= crashesForDamage
	case wire.Ejection_STRANDED:
		deserved = deserved || s.diskHarmed || s.rebuilding || s.isSlowAt(at, excuseLasts) || o.lostItsSources(s)
	case wire.Ejection_OPERATOR:
		deserved = s.ordered
	}
	if !deserved {
		o.w.violate(Fair, "%s was ejected at %.3fs as %v: %s", e.Executor, at.Seconds(), e.Reason, e.Detail)
	}
}

// lostItsSources reports whether an executor is behind two others, and each honest one of those is
// down or has lost the checkpoint that it needs with its store, although the monitors have not let it go.
func (o *oracle) lostItsSources(s *site) bool {
	applied := s.status.GetApplied()
	ahead := 0
	for _, peer := range o.w.sitesOf(node.Executor) {
		if peer.status.GetApplied() <= applied {
			continue
		}
		ahead++
		lost := peer.status.GetKeptAfter() > applied && (peer.rebuilt || peer.diskHarmed)
		if !peer.lied && peer.running != nil && !lost {
			return false
		}
	}
	return ahead >= 2 && applied >= o.view.GetForgotten()
}

func (s *site) troubled(from, to time.Duration) bool {
	return slices.ContainsFunc(s.troubles, func(t interval) bool { return t.from <= to && from <= t.to+excuseLasts })
}

// failed demands a cause for a node's ending itself.
func (o *oracle) failed(s *site, err error) {
	s.stopped = append(s.stopped, s.instance)
	provoked := errors.Is(err, syscall.EIO) || errors.Is(err, syscall.ENOSPC) || s.lied || s.diskHarmed && errors.Is(err, node.ErrDamaged)
	hasTwin := slices.ContainsFunc(o.w.sites, func(other *site) bool { return other != s && other.ID == s.ID && other.instance > 0 })
	provoked = provoked || hasTwin && errors.Is(err, monitor.ErrSuperseded)
	if !provoked {
		o.w.violate(Steady, "%s failed: %v", s.ID, err)
	}
}
