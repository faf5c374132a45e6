package txn

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// gaugeRise is what a write adds to a gauge.
type gaugeRise struct {
	gauge layout.Gauge
	by    int64
}

// Raise adds to a gauge when the transaction commits. No transaction of the round sees the result in the gauge's record.
func (tx *Tx) Raise(gauge layout.Gauge, by int64) {
	if by != 0 {
		tx.rises = append(tx.rises, gaugeRise{gauge, by})
	}
}

// Gauge returns a figure with all that has been committed. To a guess that is only a hint.
func (tx *Tx) Gauge(gauge layout.Gauge) int64 {
	if tx.serial != nil {
		return tx.serial.gauge(gauge)
	}
	tx.unchecked = true
	return layout.ParseGauge(tx.Get(gauge.Key()))
}

// gauge returns a figure as the round has left it so far.
func (r *Round) gauge(gauge layout.Gauge) int64 {
	return layout.ParseGauge(r.history.live.Get(gauge.Key())) + r.history.rises[gauge]
}

// putGauges sets each gauge that the round has moved, once.
func (r *Round) putGauges() {
	for gauge, by := range r.history.rises {
		if by != 0 {
			r.put(gauge.Key(), nil, layout.EncodeGauge(r.gauge(gauge)))
		}
	}
	clear(r.history.rises)
}

// Room is whose room a write needs. With account 0 it needs none.
type Room struct {
	Payer   uint32
	Account uint64
}

// HasRoom reports whether there was room before the write. A guess assumes so.
func (tx *Tx) HasRoom(needed Room) bool {
	tx.room = needed
	return tx.guessing || tx.serial.hasRoom(needed)
}

func (r *Round) hasRoom(needed Room) bool {
	if needed.Account == 0 {
		return true
	}
	tables := r.history.live
	room := tables.Settings().Room
	if room != 0 && r.gauge(layout.Used(needed.Payer)) >= room {
		return false
	}
	limit := uint64(layout.ParseGauge(tables.Get(layout.Gauges.Pair(meta.GaugeTrashLimit, needed.Account))))
	factor := uint64(1)
	if limit == 0 {
		limit = layout.ParseAccount(tables.Get(layout.Accounts.Of(needed.Account))).ByteLimit
		factor = meta.TrashFactor
	}
	return limit == 0 || uint64(r.gauge(layout.Gauge{Kind: meta.GaugeTrashBytes, Number: needed.Account}))/factor < limit
}
