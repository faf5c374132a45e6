package checkpoint

import (
	"cmp"
	"crypto/sha256"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/record"
	"ledgerline/internal/core/wire"
)

// A peer that is refused one part of a checkpoint has to begin again. So a download that has begun
// waits for its credit, and a checkpoint of several parts is read from the checkpoint log only once.
const (
	// The peers of one variant may have recallBytes of checkpoints in memory again, or one of any size.
	recallBytes = 64 << 20
	// recallTicks is how long one stays there after it was last asked for.
	recallTicks = node.Second / 2
)

type partOrder struct {
	peer *node.Peer
	*wire.CheckpointRequest
}

// recall is a checkpoint that is being served from the checkpoint log.
type recall struct {
	held    *held
	variant string
	// changes is nil until they have been read.
	changes record.Batch
	askedAt node.Ticks
}

func (s *server) recallOf(h *held) *recall {
	i := slices.IndexFunc(s.recalls, func(r *recall) bool { return r.held == h })
	if i < 0 {
		return nil
	}
	return s.recalls[i]
}

func (s *server) mayRecall(variant string, h *held) bool {
	var bytes int
	for _, r := range s.recalls {
		if r.variant == variant {
			bytes += r.held.size
		}
	}
	return bytes == 0 || bytes+h.size <= recallBytes
}

// sizeOf is the most that a part for an order has.
func (mgr *Manager) sizeOf(order partOrder) int {
	return min(cmp.Or(int(order.LimitBytes), mgr.partBytes), mgr.partBytes)
}

func (mgr *Manager) serveCheckpoint(order partOrder) {
	h, s := mgr.held[order.Number], &mgr.server
	if h != nil && h.statement == nil && order.Number <= mgr.logged {
		c := mgr.certificates[order.Number]
		h.statement = node.State(mgr.env, wire.Statement_CHECKPOINT, c.Number, wire.Number(uint64(h.size)), slices.Concat(c.Chain, c.Digest))
	}
	if h == nil || h.statement == nil || order.Offset > uint64(h.size) {
		if s.charge(order.peer.ID, 0) {
			mgr.sendPart(order, nil, nil)
		}
		return
	}
	changes := h.changes
	recalled := s.recallOf(h)
	if recalled != nil {
		recalled.askedAt = mgr.ticks
		changes = recalled.changes
	}
	switch {
	case len(changes) == h.size && s.charge(order.peer.ID, min(h.size, mgr.sizeOf(order))):
		mgr.sendPart(order, changes, h.statement)
	case len(changes) == h.size || recalled != nil:
		s.postpone(order)
	case h.size > mgr.partBytes && !s.mayRecall(order.peer.Variant, h):
		mgr.sendPart(order, nil, nil)
	case s.logReads < maxLogReads && s.charge(order.peer.ID, h.size):
		mgr.serveFromLog(order, h)
	case order.Offset > 0:
		s.postpone(order)
	default:
		mgr.sendPart(order, nil, nil)
	}
}

// postpone keeps a peer's latest request for each checkpoint, and no more than an honest peer has outstanding.
func (s *server) postpone(order partOrder) {
	s.deferred = slices.DeleteFunc(s.deferred, func(old partOrder) bool {
		return old.peer.ID == order.peer.ID && old.Number == order.Number
	})
	var waiting int
	for _, old := range s.deferred {
		if old.peer.ID == order.peer.ID {
			waiting++
		}
	}
	if waiting < fetchAhead {
		s.deferred = append(s.deferred, order)
	}
}

func (mgr *Manager) tickParts() {
	s := &mgr.server
	orders := s.deferred
	s.deferred = nil
	for _, order := range orders {
		if mgr.ready && !mgr.fenced(order.peer) {
			mgr.serveCheckpoint(order)
		}
	}
	s.recalls = slices.DeleteFunc(s.recalls, func(r *recall) bool { return r.changes != nil && mgr.ticks-r.askedAt > recallTicks })
}

// serveFromLog checks the changes first: a damaged disk must not look like a lie.
func (mgr *Manager) serveFromLog(order partOrder, h *held) {
	s := &mgr.server
	recalled := &recall{held: h, variant: order.peer.Variant}
	if h.size > mgr.sizeOf(order) && s.mayRecall(order.peer.Variant, h) {
		s.recalls = append(s.recalls, recalled)
	}
	var changes record.Batch
	var intact bool
	statement := h.statement
	s.logReads++
	mgr.logging.Do(func() error {
		changes, _ = mgr.checkpointLog.get(order.Number)
		intact = sha256.Sum256(changes) == h.digest
		return nil
	}, func() {
		s.logReads--
		if !intact {
			s.recalls = slices.DeleteFunc(s.recalls, func(r *recall) bool { return r == recalled })
			mgr.sendPart(order, nil, nil)
			return
		}
		recalled.changes = changes
		recalled.askedAt = mgr.ticks
		mgr.sendPart(order, changes, statement)
	})
}

func (mgr *Manager) sendPart(order partOrder, changes record.Batch, statement *wire.Statement) {
	part := &wire.CheckpointPart{Number: order.Number, Offset: order.Offset, Statement: statement}
	if statement != nil {
		part.Size = uint64(len(changes))
		part.Data = changes[order.Offset:min(order.Offset+uint64(mgr.sizeOf(order)), part.Size)]
	}
	mgr.env.Send(order.peer.ID, &wire.Message{Body: &wire.Message_CheckpointPart{CheckpointPart: part}})
}
