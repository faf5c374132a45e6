package checkpoint

import (
	"bytes"
	"cmp"
	"slices"
	"sync/atomic"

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
	// Ranges are served at checkpoints up to rangeHorizon ahead, and only by a store less than rangeLag behind.
	rangeHorizon = 16
	rangeLag     = 8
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
	// scanned counts all that were since renewedAt, at the checkpoint scannedAt, finished or not.
	scanned   map[string]int
	scannedAt uint64
	renewedAt node.Ticks
	// starts counts the machines that have been started, for the storing worker to read.
	starts *atomic.Uint64
}

type rangeOrder struct {
	peer *node.Peer
	*wire.RangeRequest
	// starts is the server's count when the order came.
	starts uint64
}

func newServer() server {
	return server{spent: map[string]int{}, scanning: map[string]int{}, scanned: map[string]int{}, starts: new(atomic.Uint64)}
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
	most := mgr.rangesServed(mgr.view.Member(mgr.self.ID))
	// A peer cannot tell the answers to equal requests apart, so to refuse one would refuse them all.
	isSame := func(order rangeOrder) bool {
		return order.peer.ID == peer.ID && proto.Equal(order.RangeRequest, request)
	}
	if !s.charge(peer.ID, 0) || slices.ContainsFunc(s.ranges, isSame) {
		return
	}
	order := rangeOrder{peer, request, s.starts.Load()}
	if !mgr.whole() || request.Checkpoint < mgr.queued || request.Checkpoint > mgr.queued+rangeHorizon ||
		mgr.applied+rangeLag < mgr.certified || s.scanning[peer.Variant] >= 2*most ||
		int(request.LimitBytes) > mgr.rangeBytes || len(request.Start)+len(request.End) > 2*maxKeyBytes {
		mgr.refuseRange(order)
		return
	}
	s.ranges = append(s.ranges, order)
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

// serveRanges scans the ranges booked for the checkpoint last queued for the store. Bookings do not bound
// those that come after it, so a variant has its share of them once for each checkpoint, or as often in a cell that has stopped.
func (mgr *Manager) serveRanges() {
	s := &mgr.server
	isNew := s.scannedAt != mgr.queued
	if isNew || mgr.cellHasStopped() && mgr.ticks-s.renewedAt >= checkpointTicks {
		s.scannedAt, s.renewedAt = mgr.queued, mgr.ticks
		clear(s.scanned)
	}
	s.ranges = slices.DeleteFunc(s.ranges, func(order rangeOrder) bool {
		switch {
		case order.Checkpoint < mgr.queued:
			mgr.refuseRange(order)
		case order.Checkpoint == mgr.queued && (isNew || s.scanned[order.peer.Variant] < mgr.rangesServed(mgr.view.Member(mgr.self.ID))):
			mgr.serveRange(order)
		default:
			return false
		}
		return true
	})
}

// serveRange hands a scan to the store. A machine that is started meanwhile waits only for the scans that a
// challenger would have accepted. Those include any range in doubt, which a resync asks for first.
func (mgr *Manager) serveRange(order rangeOrder) {
	s, variant := &mgr.server, order.peer.Variant
	answer := &wire.Range{Request: order.RangeRequest}
	s.scanning[variant]++
	s.scanned[variant]++
	yields := s.scanned[variant] > rangesWhenPressed
	mgr.onStore(func() error {
		if yields && s.starts.Load() != order.starts {
			return nil
		}
		return mgr.scanRange(answer)
	}, func() {
		s.scanning[variant]--
		mgr.env.Send(order.peer.ID, &wire.Message{Body: &wire.Message_Range{Range: answer}})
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
