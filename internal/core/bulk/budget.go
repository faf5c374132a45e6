// Package bulk keeps the transfers by which a node catches up out of the clients' way (journal/bulk-transfers.md).
//
// The leader's Gauge says whether messages queue on the way to any machine. Fetched checkpoints, a resync's
// ranges and a monitor's missed rounds are all paid from a Budget that follows that one signal. So those who
// share a link give way together, and nobody has a share to claim. Both are state machines without I/O.
package bulk

import "ledgerline/internal/core/node"

const (
	// A budget is between leastRate and mostRate, in bytes a tick: 128 kB and 1 GB a second.
	leastRate = 640
	mostRate  = 5_000_000

	// reviewTicks is the time between two changes of the rate.
	reviewTicks = node.Tenth
	// A cut leaves keptPercent of the rate. The next waits cutTicks, in which the gauge can show its effect.
	keptPercent = 60
	cutTicks    = 3 * node.Tenth
	// At each review the rate grows by mostGrowth per cent, up to safePercent of that at which the link last became
	// crowded. Beyond that it grows by one per cent, and by one more for every boldReviews without a cut.
	mostGrowth  = 40
	safePercent = 70
	boldReviews = 8
	// It grows only while it has been overdrawn within usedTicks, and otherwise falls by idlePercent.
	usedTicks   = 3 * node.Tenth
	idlePercent = 2

	// PieceTicks is how much of a budget one message should take, and can be saved up.
	PieceTicks = node.Tenth / 5
	// leastPieceBytes is the size of a message at the least rate.
	leastPieceBytes = 4 << 10
)

// Budget is how fast one node may gain on the cell. What the cell writes meanwhile comes on top, so a
// node that keeps up never waits for it, and one that is behind always gains. Its zero value is at the least rate.
type Budget struct {
	// extra is the rate above leastRate. credit is negative while it is overdrawn.
	extra, credit int
	ticks         node.Ticks
	// It counts as used before usedUntil, and no cut comes before calmUntil.
	usedUntil, calmUntil node.Ticks
	// safe is the rate to which it may return at once, and caution the reviews until it may pass that at once too.
	safe, caution int
}

// Over returns the bytes that the rate allows in some time.
func (b *Budget) Over(ticks node.Ticks) int { return (leastRate + b.extra) * int(ticks) }

// Piece returns the size for the next message.
func (b *Budget) Piece() int { return max(b.Over(PieceTicks), b.credit, leastPieceBytes) }

// Allows reports whether something may be asked for now, if that borrows from so much of the future.
func (b *Budget) Allows(ahead node.Ticks) bool { return b.credit+b.Over(ahead) >= 0 }

// Spend takes a message's bytes, or gives them back if they are negative.
func (b *Budget) Spend(bytes int) { b.credit -= bytes }

// Earn adds what the cell has just written. Only the latest two such amounts can be saved up.
func (b *Budget) Earn(bytes int) { b.credit = max(b.credit, min(b.credit, bytes)+bytes) }

// Tick takes the gauge's latest word.
func (b *Budget) Tick(crowded bool) {
	b.ticks++
	if b.credit < 0 {
		b.usedUntil = b.ticks + usedTicks
	}
	if b.credit < b.Over(PieceTicks) {
		b.credit += b.Over(1)
	}
	rate := b.Over(1)
	growth := mostGrowth - b.caution/boldReviews
	switch {
	case b.ticks < b.calmUntil:
	case crowded:
		// The faster it grew, the further it has overshot. The later cuts of a spell only drain the queue.
		if b.calmUntil == 0 || b.ticks > b.calmUntil {
			b.safe = rate * (safePercent - growth) / 100
		}
		rate = rate * keptPercent / 100
		b.calmUntil = b.ticks + cutTicks
		b.caution = mostGrowth*boldReviews - 1
	case b.ticks%reviewTicks == 0:
		b.caution = max(b.caution-1, 0)
		if b.ticks < b.usedUntil {
			rate = max(rate*(100+growth)/100, min(rate*(100+mostGrowth)/100, b.safe))
		} else {
			rate = rate * (100 - idlePercent) / 100
		}
	}
	b.extra = min(max(rate, leastRate), mostRate) - leastRate
}
