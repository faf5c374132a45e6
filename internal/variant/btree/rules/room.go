package rules

import "ledgerline/meta"

// This file has the gauges, and each user's room (§20).

type gaugeKey struct{ kind, number uint64 }

// A rise is what a write adds to one gauge.
type rise struct {
	gauge  gaugeKey
	amount int64
}

func (t *task) gauge(kind, number uint64) int64 {
	return t.ledger.gauges.before(t.gauges, gaugeKey{kind, number})
}

func (l *Ledger) setGauge(key gaugeKey, value int64) { l.gauges.set(key, value, value != 0) }

// raiseGauge only adds to the bill, since a write that runs ahead must leave the ledger alone.
func (t *task) raiseGauge(kind, number uint64, amount int64) {
	key := gaugeKey{kind, number}
	for i := range t.bill.rises {
		if t.bill.rises[i].gauge == key {
			t.bill.rises[i].amount += amount
			return
		}
	}
	t.bill.rises = append(t.bill.rises, rise{key, amount})
}

// payRises moves the gauges, and takes the rises off the bill.
func (l *Ledger) payRises(b *bill) {
	for _, r := range b.rises {
		if r.amount != 0 {
			l.setGauge(r.gauge, l.gauges.rows.get(r.gauge)+r.amount)
		}
	}
	b.rises = b.rises[:0]
}

// roomTaken is the footprint of §20.
func (n *node) roomTaken() int64 {
	return int64(meta.RoomUnit*max(n.links, 1) + n.largeBytes + bit(n.size, n.kind == meta.TypeSymlink))
}

// useRoom counts so much more room as a user's.
func (t *task) useRoom(uid uint32, amount int64) {
	t.raiseGauge(meta.GaugeUsed, uint64(uid), amount)
}

func (b *bill) needRoom(payer uint32) {
	b.needsRoom = true
	b.payer = payer
}

// lacksRoom is given the record of the bill's account.
func (t *task) lacksRoom(a account) bool {
	b := &t.bill
	if !b.needsRoom || t.isOperator() {
		return false
	}
	room := t.gauge(meta.GaugeRoom, 0)
	if room != 0 && t.gauge(meta.GaugeUsed, uint64(b.payer)) >= room {
		return true
	}
	limit := uint64(t.gauge(meta.GaugeTrashLimit, b.account))
	if limit != 0 {
		return uint64(t.gauge(meta.GaugeTrashBytes, b.account)) >= limit
	}
	return a.byteLimit != 0 && uint64(t.gauge(meta.GaugeTrashBytes, b.account))/meta.TrashFactor >= a.byteLimit
}

// isRationed says that a setting could refuse the caller room in an account.
func (t *task) isRationed(account uint64) bool {
	return !t.isOperator() && (t.gauge(meta.GaugeRoom, 0) != 0 || t.gauge(meta.GaugeTrashLimit, account) != 0)
}

func (t *task) replyGauges(account uint64) {
	t.reply = t.reply.byte(gaugesSection).uint(t.leaseTime)
	for _, key := range [...]gaugeKey{
		{meta.GaugeUsed, uint64(t.Caller.UID)}, {meta.GaugeTrashBytes, account}, {meta.GaugeTrashBytes, 0}, {meta.GaugeRecords, 0},
		{meta.GaugeLapsed, 0}, {meta.GaugeSpan, 0}, {meta.GaugeRoom, 0}, {meta.GaugeTrashLimit, account},
	} {
		t.reply = t.reply.int(t.gauge(key.kind, key.number))
	}
}

type setGauge struct{ alone }

func (setGauge) run(t *task) meta.Code {
	if !t.isOperator() {
		return meta.NotPermitted
	}
	t.ledger.setGauge(gaugeKey{uint64(t.Mode), t.At}, int64(t.Size))
	if t.Mode != meta.GaugeRoom {
		t.bill.order(0)
	}
	return meta.OK
}
