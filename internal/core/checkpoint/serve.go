package checkpoint

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// These keep a hostile peer from working this executor into lateness.
const (
	// A peer may be sent bytesPerTick, and save up maxCredit.
	bytesPerTick = 1 << 20
	maxCredit    = 48 << 20
	// requestBytes is what any request costs.
	requestBytes = 16 << 10
	// maxLogReads bounds the reads that can delay this executor's own checkpoints.
	maxLogReads = fetchAhead
	// Ranges are served at checkpoints up to rangeHorizon ahead, and only by a
	// store less than rangeLag behind. One with a backlog serves fewer at each.
	rangeHorizon      = 16
	rangeLag          = 8
	rangesOnStandby   = 8
	rangesWhenPressed = 2
)

// server answers peers' requests for checkpoints and ranges.
type server struct {
	spent    map[string]int
	logReads int
	// recalls are the checkpoints that are in memory again, and deferred the requests that wait for credit, oldest first.
	recalls  []*recall
	deferred []partOrder
	// ranges wait for their checkpoint.
	ranges []rangeOrder
	// scanning counts those handed to the store, by the variant that asked.
	scanning map[string]int
	// scanned counts all that were at the checkpoint scannedAt, finished or not.
	scanned   map[string]int
	scannedAt uint64
}

type rangeOrder struct {
	peer *node.Peer
	*wire.RangeRequest
}

func newServer() server {
	return server{spent: map[string]int{}, scanning: map[string]int{}, scanned: map[string]int{}}
}

func (s *server) tick() {
	for peer, spent := range s.spent {
		s.spent[peer] = max(spent-bytesPerTick, 0)
	}
}

func (s *server) charge(peer string, bytes int) bool {
	if s.spent[peer] > maxCredit {
		return false
	}
	s.spent[peer] += requestBytes + bytes
	return true
}

// acceptRange books a range for its checkpoint, so that no snapshot is ever held.
func (mgr *Manager) acceptRange(peer *node.Peer, request *wire.RangeRequest) {
	s := &mgr.server
	self := mgr.view.Member(mgr.self.ID)
	most := mgr.rangesServed(self)
	// A range at the present checkpoint is scanned at once, so bookings do not bound those. A cell that has stopped has no other.
	hadShare := request.Checkpoint == s.scannedAt && s.scanned[peer.Variant] >= most
	sparesSeat := hadShare && self.GetRole() == wire.Member_ACTIVE && !mgr.cellHasStopped()
	// A peer cannot tell the answers to equal requests apart, so to refuse one would refuse them all.
	isSame := func(order rangeOrder) bool {
		return order.peer.ID == peer.ID && proto.Equal(order.RangeRequest, request)
	}
	if !s.charge(peer.ID, 0) || slices.ContainsFunc(s.ranges, isSame) {
		return
	}
	if !mgr.whole() || request.Checkpoint < mgr.queued || request.Checkpoint > mgr.queued+rangeHorizon ||
		mgr.applied+rangeLag < mgr.certified || s.scanning[peer.Variant] >= 2*most || sparesSeat ||
		int(request.LimitBytes) > mgr.rangeBytes || len(request.Start)+len(request.End) > 2*maxKeyBytes {
		mgr.refuseRange(rangeOrder{peer, request})
		return
	}
	s.ranges = append(s.ranges, rangeOrder{peer, request})
	booked := slices.DeleteFunc(slices.Clone(s.ranges), func(order rangeOrder) bool { return order.Checkpoint != request.Checkpoint })
	if len(booked) > most {
		loser := loserOf(booked)
		s.ranges = slices.DeleteFunc(s.ranges, func(order rangeOrder) bool { return order == loser })
		mgr.refuseRange(loser)
	}
	mgr.serveRanges()
}

// loserOf picks the last by lot from the variant that has booked most, so that
// each variant has its share. The order in which requests came makes no difference.
func loserOf(booked []rangeOrder) rangeOrder {
	share := map[string]int{}
	for _, order := range booked {
		share[order.peer.Variant]++
	}
	return slices.MaxFunc(booked, func(a, b rangeOrder) int {
		return cmp.Or(cmp.Compare(share[a.peer.Variant], share[b.peer.Variant]), byLot(a, b))
	})
}

// byLot ranks the orders for one checkpoint. A range is of no use unless both its
// sources serve it, so they draw the same lots; and they draw afresh for each
// checkpoint, so that no peer can keep the others out.
func byLot(a, b rangeOrder) int {
	x, y := wire.Hash(wire.Number(a.Checkpoint), []byte(a.peer.ID)), wire.Hash(wire.Number(b.Checkpoint), []byte(b.peer.ID))
	return cmp.Or(bytes.Compare(x[:], y[:]), bytes.Compare(a.Start, b.Start))
}

func (mgr *Manager) refuseRange(order rangeOrder) {
	mgr.env.Send(order.peer.ID, &wire.Message{Body: &wire.Message_Range{Range: &wire.Range{Request: order.RangeRequest}}})
}

// serveRanges scans the ranges booked for the checkpoint last queued for the store.
func (mgr *Manager) serveRanges() {
	s := &mgr.server
	if s.scannedAt != mgr.queued {
		s.scannedAt = mgr.queued
		clear(s.scanned)
	}
	s.ranges = slices.DeleteFunc(s.ranges, func(order rangeOrder) bool {
		if order.Checkpoint != mgr.queued {
			return order.Checkpoint < mgr.queued
		}
		answer := &wire.Range{Request: order.RangeRequest}
		s.scanning[order.peer.Variant]++
		s.scanned[order.peer.Variant]++
		mgr.onStore(func() error { return mgr.scanRange(answer) }, func() {
			s.scanning[order.peer.Variant]--
			mgr.env.Send(order.peer.ID, &wire.Message{Body: &wire.Message_Range{Range: answer}})
		})
		return true
	})
}

func (mgr *Manager) scanRange(answer *wire.Range) (err error) {
	request := answer.Request
	answer.Records, answer.Next, err = scan(mgr.store, span{request.Start, request.End}, int(request.LimitBytes))
	answer.Statement = node.State(mgr.env, wire.Statement_RANGE, request.Checkpoint, request.Subject(), answer.Digest())
	if request.DigestOnly {
		answer.Records = nil
	}
	return err
}
