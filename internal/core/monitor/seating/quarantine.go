package seating

import (
	"slices"

	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/wire"
)

// liedBeforeLeaving reports whether a lie was told in a seat that its teller has since lost, as by exiting before the proof came.
func (d *draft) liedBeforeLeaving(e *wire.Ejection) bool {
	return judge.IsOfExecution(e) && slices.ContainsFunc(d.recordOf(e), (*wire.Ejection).GetWasSeated)
}

// recordOf returns the committed ejections of a finding's incarnation.
func (d *draft) recordOf(e *wire.Ejection) []*wire.Ejection {
	return slices.DeleteFunc(slices.Clone(d.state.Ejections), func(earlier *wire.Ejection) bool {
		return earlier.Executor != e.Executor || earlier.Incarnation != e.Incarnation
	})
}

// strike charges a lie to the ejection that has already decommissioned its teller. An incarnation gets one strike at most.
func (d *draft) strike(lie *wire.Ejection) {
	record := d.recordOf(lie)
	i := slices.IndexFunc(record, (*wire.Ejection).GetRebuild)
	if i < 0 || slices.ContainsFunc(record, (*wire.Ejection).IsStrike) || !d.liedBeforeLeaving(lie) {
		return
	}
	lie.Serial, lie.WasSeated = record[i].Serial, true
	d.entry.Strikes = append(d.entry.Strikes, lie)
	d.considerQuarantine(lie)
}

// considerQuarantine bars a variant that lies while executing, after it has lied in a
// seat, if the cell has a fourth to take its place.
func (d *draft) considerQuarantine(e *wire.Ejection) {
	variants := map[string]bool{}
	for _, member := range d.cell.Executors {
		variants[member.Variant] = true
	}
	if !e.IsForALie() || !e.Rebuild || d.state.SeatOf(e.Executor) < 0 && !e.WasSeated || len(variants) <= wire.SeatCount || d.state.Quarantined != "" || d.entry.Quarantined != nil {
		return
	}
	holds := slices.ContainsFunc(d.places[:wire.SeatCount], func(holder *wire.Seat) bool { return holder.Variant == e.Variant })
	for _, earlier := range d.state.Ejections {
		if !holds && earlier.Variant == e.Variant && earlier.IsStrike() && earlier.Serial > d.state.Pardoned {
			d.entry.Quarantined = new(e.Variant)
		}
	}
}
