package seating

import (
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// restoration is one that this leader has recorded, and may yet withdraw.
type restoration struct {
	serial uint64
	// The time from then to countedAt is lapsed where a holder lagged, and otherwise held.
	held, lapsed time.Duration
	countedAt    node.Ticks
}

// noteRestored records how long three-way voting took to return. It does so at once, and takes that back if it does not last.
func (d *draft) noteRestored() {
	threeVote := len(d.entry.Ejections) == 0 && d.judge.Voting() == wire.SeatCount
	d.reviewRestorations(threeVote)
	if !threeVote {
		return
	}
	for _, e := range d.state.Ejections {
		if !e.WasSeated || e.RestoredMs != nil {
			continue
		}
		took := time.Duration(d.state.WallTime-e.WallTime) + node.Tick
		d.entry.Restorations = append(d.entry.Restorations, &wire.Restoration{Serial: e.Serial, RestoredMs: e.OwedMs + uint32(took.Milliseconds())})
		d.restorations = append(d.restorations, restoration{serial: e.Serial, countedAt: d.now})
	}
	if d.state.Trusted != "" {
		d.entry.Trusted = new("")
	}
}

func (d *draft) reviewRestorations(threeVote bool) {
	if len(d.restorations) == 0 {
		return
	}
	// A holder that has died, lied or gone out of hearing is a new fault, with a time of its own.
	lags := !threeVote && !d.judge.Shorthanded() &&
		slices.ContainsFunc(d.places[:wire.SeatCount], func(holder *wire.Seat) bool { return d.judge.Standing(holder).Behind })
	open := d.restorations[:0]
	for _, r := range d.restorations {
		elapsed := (d.now - r.countedAt).Duration()
		r.countedAt = d.now
		if lags {
			r.lapsed += elapsed
		} else {
			r.held += elapsed
		}
		switch {
		case !wire.Lasted(r.held, r.lapsed):
			d.entry.Restorations = append(d.entry.Restorations, &wire.Restoration{Serial: r.serial})
		case r.held < wire.SureSpell:
			open = append(open, r)
		}
	}
	d.restorations = open
}
