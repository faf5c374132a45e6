package txn

import (
	"strings"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/live"
)

// effect is one write of a record. Its key may point into the call.
type effect struct {
	hash       uint64
	key        layout.Key
	old, value []byte
	// shelf is nil unless the table is scanned.
	shelf *shelf
}

func (e *effect) set(h *History, key layout.Key, old, value []byte) {
	e.hash = key.Hash()
	e.key = key
	e.old = old
	e.value = value
	e.shelf = nil
	if key.Table.IsScanned() {
		e.shelf = h.order.shelfOf(key)
	}
}

// newChange is for a key that has no name.
func (h *History) newChange(key layout.Key, old, value []byte) *change {
	c := new(change)
	c.set(h, key, old, value)
	return c
}

// Seal makes the changes that some transactions will commit, which may then only be committed or run again. The changes
// lie back to back, so that the serial stage streams through them, and the collector finds one object and not thousands.
func Seal(all ...*Tx) {
	var count, nameBytes int
	for _, tx := range all {
		count += len(tx.writes) + len(tx.touches)
		for i := range tx.writes {
			nameBytes += len(tx.writes[i].key.Name())
		}
		for i := range tx.touches {
			nameBytes += len(tx.touches[i].key.Name())
		}
	}
	slab := make([]change, count)
	var names strings.Builder
	names.Grow(nameBytes)
	for _, tx := range all {
		count = len(tx.writes) + len(tx.touches)
		tx.sealed = slab[:count]
		slab = slab[count:]
		tx.coming = live.ComingFrom(tx.assumed.attempt.Session)
		for i := range tx.writes {
			tx.sealed[i].adopt(&tx.writes[i], &names)
			tx.coming.Add(tx.writes[i].key, tx.writes[i].old, tx.writes[i].value)
		}
		for i := range tx.touches {
			tx.sealed[len(tx.writes)+i].adopt(&tx.touches[i].effect, &names)
			tx.sealed[len(tx.writes)+i].rise = tx.touches[i].rise
		}
	}
}

func (c *change) adopt(e *effect, names *strings.Builder) {
	c.effect = *e
	names.WriteString(e.key.Name())
	c.key = e.key.WithName(names.String()[names.Len()-len(e.key.Name()):])
}
