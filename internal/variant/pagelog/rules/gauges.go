package rules

import (
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// gaugeID names a gauge (§20).
type gaugeID struct{ kind, number uint64 }

// gauge returns the figure on record. The serial stage asks its tally instead.
func (r *reader) gauge(kind, number uint64) int64 {
	f := text.Fields(r.value(r.key(gauges, kind, number)))
	return f.Int()
}

func (s *scribe) gaugeValue(figure int64) string {
	if figure == 0 {
		return ""
	}
	return s.End(text.AppendInt(s.Begin(), figure))
}

// maxTallies is the most gauges that the serial stage remembers from one round to the next.
const maxTallies = 1 << 14

// tallies are the gauges that the serial stage has used. They run ahead of their records, which are put once a round.
type tallies struct {
	known map[gaugeID]*tally
	// moved has at least those that differ from their records.
	moved []*tally
}

type tally struct {
	gaugeID
	figure, recorded int64
}

func (w *writer) tally(kind, number uint64) *tally {
	id := gaugeID{kind, number}
	t := w.tallies.known[id]
	if t == nil {
		figure := w.gauge(kind, number)
		t = &tally{id, figure, figure}
		w.tallies.known[id] = t
	}
	return t
}

func (w *writer) moveGauge(kind, number uint64, rise int64) {
	if rise == 0 {
		return
	}
	t := w.tally(kind, number)
	if t.figure == t.recorded {
		w.tallies.moved = append(w.tallies.moved, t)
	}
	t.figure += rise
}

func (w *writer) setGauge(kind, number uint64, figure int64) {
	w.moveGauge(kind, number, figure-w.tally(kind, number).figure)
}

func (w *writer) recordGauges() {
	for _, t := range w.tallies.moved {
		if t.figure != t.recorded {
			w.set(w.key(gauges, t.kind, t.number), w.gaugeValue(t.recorded), w.gaugeValue(t.figure))
			t.recorded = t.figure
		}
	}
	w.tallies.moved = w.tallies.moved[:0]
	if len(w.tallies.known) > maxTallies {
		clear(w.tallies.known)
	}
}

func (n *node) footprint() int64 {
	return int64(meta.RoomUnit*max(n.links, 1) + n.largeXattrBytes + bit(n.size, n.kind == meta.TypeSymlink))
}

// occupy changes the room that a user takes.
func (w *writer) occupy(uid uint32, rise int64) { w.moveGauge(meta.GaugeUsed, uint64(uid), rise) }

// lacksRoom is for a write that needs room unless an operator makes it.
func (w *writer) lacksRoom(c *meta.Call, payer uint32, account uint64) bool {
	if isOperator(&c.Caller) {
		return false
	}
	room := w.tally(meta.GaugeRoom, 0).figure
	if room != 0 && w.tally(meta.GaugeUsed, uint64(payer)).figure >= room {
		return true
	}
	kept := uint64(w.tally(meta.GaugeTrashBytes, account).figure)
	if kept == 0 {
		return false
	}
	limit := uint64(w.tally(meta.GaugeTrashLimit, account).figure)
	if limit != 0 {
		return kept >= limit
	}
	limit = readAccount(w.value(w.key(accounts, account))).byteLimit
	return limit != 0 && kept/meta.TrashFactor >= limit
}

func (r *reader) appendGauges(dst []byte, c *meta.Call, account uint64) []byte {
	dst = appendNumber(dst, tagGauges, r.leaseTime)
	for _, id := range [...]gaugeID{
		{meta.GaugeUsed, uint64(c.Caller.UID)}, {meta.GaugeTrashBytes, account}, {meta.GaugeTrashBytes, 0}, {meta.GaugeRecords, 0},
		{meta.GaugeLapsed, 0}, {meta.GaugeSpan, 0}, {meta.GaugeRoom, 0}, {meta.GaugeTrashLimit, account},
	} {
		dst = text.AppendInt(dst, r.gauge(id.kind, id.number))
	}
	return dst
}
