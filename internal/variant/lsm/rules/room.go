package rules

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

// footprint is the room that an inode takes, and whose that is. The zero footprint is that of no inode.
type footprint struct {
	uid   uint32
	bytes uint64
}

func footprintOf(node *layout.Node) footprint { return footprint{node.UID, node.Footprint()} }

// moveUsed has the gauges follow a change of an inode's footprint (§20).
func (r *request) moveUsed(before, after footprint) {
	if before != after {
		r.Raise(layout.Used(before.uid), -int64(before.bytes))
		r.Raise(layout.Used(after.uid), int64(after.bytes))
	}
}

func (r *request) needRoom(payer uint32, account uint64) {
	if !r.isOperator() {
		r.room = txn.Room{Payer: payer, Account: account}
	}
}

func (r *request) setGauge() {
	r.Put(layout.Gauges.Pair(uint64(r.Mode), r.At), layout.EncodeGauge(int64(r.Size)))
	if r.Mode != meta.GaugeRoom {
		r.recordOrder(topic{})
	}
}

func (r *request) replyGauges(account uint64) {
	r.timed = true
	r.replyNumber(gaugesTag, r.LeaseTime)
	for _, gauge := range [...]layout.Gauge{
		layout.Used(r.Caller.UID),
		{Kind: meta.GaugeTrashBytes, Number: account},
		{Kind: meta.GaugeTrashBytes},
		{Kind: meta.GaugeRecords},
		{Kind: meta.GaugeLapsed},
		{Kind: meta.GaugeSpan},
		{Kind: meta.GaugeRoom},
		{Kind: meta.GaugeTrashLimit, Number: account},
	} {
		r.reply = r.reply.Int(layout.ParseGauge(r.Get(gauge.Key())))
	}
}
