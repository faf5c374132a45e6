package rules

import (
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// Gauges, and each user's room (§20).

func (r *request) gauge(kind, number uint64) int64 {
	return r.live.Gauges.At(r.epoch, live.GaugeKey{Kind: kind, Number: number})
}

func (r *request) moveGauge(kind, number uint64, change int64) {
	if change != 0 {
		r.setGauge(kind, number, r.gauge(kind, number)+change)
	}
}

func (r *request) setGauge(kind, number uint64, value int64) {
	r.live.Gauges.Set(live.GaugeKey{Kind: kind, Number: number}, value)
}

func setGivenGauge(r *request) { r.setGauge(uint64(r.call.Mode), r.call.At, int64(r.call.Size)) }

// footprint is the room that something takes, and whose that is.
type footprint struct {
	uid   uint32
	bytes uint64
}

func (n *node) footprint() footprint {
	return footprint{n.uid, meta.RoomUnit*max(n.links, 1) + n.largeXattrBytes + bit(n.size, n.kind == meta.TypeSymlink)}
}

// oneLink is what each further link adds to the footprint.
func (n *node) oneLink() footprint { return footprint{n.uid, meta.RoomUnit} }

// occupy takes room, or with a sign of -1 gives it back.
func (r *request) occupy(f footprint, sign int64) {
	r.moveGauge(meta.GaugeUsed, uint64(f.uid), sign*int64(f.bytes))
}

// followFootprint is for a write that changes its subject.
func followFootprint(r *request) {
	if before, after := r.draft.footprint, r.subject.footprint(); before != after {
		r.occupy(before, -1)
		r.occupy(after, +1)
	}
}

// need is a write's need for room.
type need struct {
	payer uint32
	// of is what the account is that of, or nil if the write needs none.
	of *found
}

func lacksRoom(r *request, f *found) bool {
	n := r.draft.need
	if n.of == nil || byOperator(r, f) {
		return false
	}
	room := r.gauge(meta.GaugeRoom, 0)
	return room != 0 && r.gauge(meta.GaugeUsed, uint64(n.payer)) >= room || r.trashIsFull(r.accountOf(n.of))
}

func (r *request) trashIsFull(account uint64) bool {
	limit := uint64(r.gauge(meta.GaugeTrashLimit, account))
	factor := uint64(1)
	if limit == 0 {
		limit = r.live.Accounts.Get(account).ByteLimit
		factor = meta.TrashFactor
	}
	return limit != 0 && uint64(r.gauge(meta.GaugeTrashBytes, account))/factor >= limit
}

func gaugesSection(r *request) {
	account := r.accountOf(&r.subject)
	w := r.section(gaugesTag, r.leaseTime)
	w.Int(r.gauge(meta.GaugeUsed, uint64(r.call.Caller.UID)))
	w.Int(r.gauge(meta.GaugeTrashBytes, account))
	for kind := uint64(meta.GaugeTrashBytes); kind <= meta.GaugeRoom; kind++ {
		w.Int(r.gauge(kind, 0))
	}
	w.Int(r.gauge(meta.GaugeTrashLimit, account))
}
