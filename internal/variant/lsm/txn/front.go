package txn

import "ledgerline/internal/variant/lsm/layout"

// TrashFront returns a key that no trash record of the latest state is below. To a guess that is only a hint.
func (tx *Tx) TrashFront() layout.Key { return *tx.pin.history.trashFront.Load() }

// AdvanceTrashFront says that a scan has found no record below a key but those whose deletion has been committed.
func (tx *Tx) AdvanceTrashFront(key layout.Key) {
	if tx.serial != nil {
		tx.pin.history.trashFront.Store(&key)
	}
}

func (h *History) lowerTrashFront(added layout.Key) {
	if added.Compare(*h.trashFront.Load()) < 0 {
		h.trashFront.Store(new(layout.TrashFrom(added.Minor)))
	}
}
