package monitor

import (
	"time"

	"ledgerline/internal/core/numbering"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// A leap puts a cell on the line of package numbering, and the next one counts on its having stayed below.
// So each leader of such a cell draws no more numbers than the line has risen since it began.

// drawing is what a leader has drawn since a moment on the monotonic clock.
type drawing struct {
	since   time.Duration
	numbers uint64
}

func (d *drawing) count(round *wire.Round, now time.Duration) {
	if round.LeapAt != 0 {
		*d = drawing{since: now}
	}
	for _, bundle := range round.Writes {
		d.numbers += uint64(bundle.Count)
	}
	if round.Purge {
		d.numbers += meta.PurgeWork
	}
}

// ahead is how long the line needs to catch up.
func (d *drawing) ahead(now time.Duration) time.Duration {
	return numbering.TimeToRise(d.numbers) - max(now-d.since, 0)
}

// leeway is less than any import or recovery takes. It lets the first rounds go at once.
const leeway = 50 * time.Millisecond

// awaitsLine reports whether the next round must wait. A cell that has never leapt is years below the line.
func (l *leader) awaitsLine() bool {
	if l.state.LostBelow == 0 && l.cell.ImportedAt == 0 {
		return false
	}
	return l.holdBack(l.drawing.ahead(l.env.Now())-leeway, true)
}
