package bolt

import (
	"sync/atomic"
	"unsafe"

	"ledgerline/meta"
)

const (
	hintCount      = 128 << 10
	maxHintRecords = 24
	maxHintValue   = 1 << 10
)

// hints carry what Prefetch found to Apply and Read, which so need not find it
// again. A call's hint is picked by the call's address, so those of a round lie
// side by side. Nothing rests on that: a hint holds facts, and says of what.
type hints [hintCount]atomic.Pointer[hint]

// A hint is some routes and records, as they were at a tick or some time since.
// It belongs to whoever has taken it.
type hint struct {
	asOf    tick
	places  []place
	records []lookup
	page    *page // of a List
}

func hintIndex(call *meta.Call) uintptr { return uintptr(unsafe.Pointer(call)) / unsafe.Sizeof(*call) }

func (t *hints) leave(call *meta.Call, h *hint) { t[hintIndex(call)%hintCount].Store(h) }

// take returns a call's hint, or nil.
func (t *hints) take(call *meta.Call) *hint { return t[hintIndex(call)%hintCount].Swap(nil) }

// warmFollowing warms the hint of the call that will probably come next.
func (t *hints) warmFollowing(call *meta.Call) { warm(t[(hintIndex(call)+1)%hintCount].Load()) }

func (h *hint) warmParts() {
	if h != nil {
		warmAll(h.places)
		warmAll(h.records)
	}
}

// place returns a place, if the hint has it with a route.
func (h *hint) place(at uint64, path string) *place {
	for i := 0; h != nil && i < len(h.places); i++ {
		if p := &h.places[i]; p.path == path && p.at == at && p.route.dir != 0 {
			return p
		}
	}
	return nil
}

// learn adds a record, unless the hint would be too large to be quick.
func (h *hint) learn(l *lookup) {
	if l.found != unknown && len(h.records) < maxHintRecords && len(l.value) <= maxHintValue {
		h.records = append(h.records, *l)
	}
}

// recall returns a record's present value, if the hint has the record and it takes
// no more than the overlay to bring it up to date.
func (r *reader) recall(k recordKey) ([]byte, presence) {
	for i := 0; r.hint != nil && i < len(r.hint.records); i++ {
		l := &r.hint.records[i]
		if l.number != k.number || l.table != k.table || l.name != k.name {
			continue
		}
		if changed := r.m.stamps.of(l.hash); changed > r.hint.asOf {
			layers := r.m.overlay.layers.Load()
			if value, found := layers.get(k, l.hash, changed); found != unknown || layers.forgotten > r.hint.asOf {
				return value, found
			}
		}
		return l.value, l.found
	}
	return nil, unknown
}
