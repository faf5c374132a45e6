package recovery

import (
	"slices"

	"ledgerline/internal/core/wire"
)

// avoidLoneCheckpoints begins the log at the newest checkpoint that two variants hold, if later ones are on one variant's
// disks alone: that may be the liar, and never serve them. It returns the certificates that are left.
//
// The journals must lead from there to the same last round. Three variants must have a store that is not ahead of it,
// since two have to make the later checkpoints again, and the liar may as well be among those.
func (p *Plan) avoidLoneCheckpoints(certificates []held[*wire.Certificate]) []held[*wire.Certificate] {
	var shared uint64
	holder := map[uint64]string{}
	for _, c := range certificates {
		variant := c.folder.Variant
		if other, known := holder[c.item.Number]; known && other != variant {
			shared = max(shared, c.item.Number)
		}
		holder[c.item.Number] = variant
	}
	newest := p.history
	if p.fork != nil || shared == 0 || shared == newest.base().Number {
		return certificates
	}
	earlier := slices.DeleteFunc(slices.Clone(certificates), func(c held[*wire.Certificate]) bool { return c.item.Number > shared })
	p.traceHistory(earlier)
	if p.fork != nil || p.history.lastRound() < newest.lastRound() || len(p.storeVariants()) < wire.SeatCount {
		p.history, p.fork = newest, nil
		return certificates
	}
	return earlier
}
