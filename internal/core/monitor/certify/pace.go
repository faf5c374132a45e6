package certify

import (
	"cmp"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// cutTicks is the time between checkpoints. While the cell waits for a store it does little, and the time
	// is slowCutTicks. The store would otherwise leave the pool for checkpoints that hold next to nothing.
	cutTicks     = node.Second / 4
	slowCutTicks = 2 * node.Second
	// maxUncertified stops the cutting of checkpoints that nobody certifies.
	maxUncertified = 4

	// Every node keeps each checkpoint that cannot be trimmed, and a snapshot of them all must fit in one
	// message. So past manyUntrimmed of them they are cut stuckCutTicks apart, which an export can still wait for,
	// and past maxUntrimmed the cell refuses requests.
	stuckCutTicks = node.Second
	manyUntrimmed = 2400
	maxUntrimmed  = wire.MaxKept
	// It then cuts only for an executor that is catching up. That may be a liar's pretence,
	// so the time between cuts doubles with every cutsPerDoubling.
	cutsPerDoubling = 1024
)

// Full reports whether the cell keeps as many checkpoints as it can, and so must refuse requests.
func (c *Certifier) Full() bool { return c.untrimmed() >= c.bound() }

func (c *Certifier) bound() uint64 { return cmp.Or(c.cell.MaxUntrimmed, maxUntrimmed) }

func (c *Certifier) untrimmed() uint64 { return c.state.Certified - c.state.Trimmed }

func (c *Certifier) cutIsDue() bool {
	waited := c.judge.Now() - c.cutAt
	switch {
	case waited < cutTicks || c.state.LastCut()-c.state.Certified >= maxUncertified:
		return false
	case waited < slowCutTicks && c.judge.AwaitsStore():
		return false
	case c.untrimmed() <= min(manyUntrimmed, c.bound()/2) || min(c.survivingCheckpoint(), c.replayableFrom()) > c.state.Trimmed:
		return true
	case !c.Full():
		return waited >= stuckCutTicks || c.anyPresentIsNot(c.judge.Current)
	}
	doublings := (c.untrimmed() - c.bound()) / cutsPerDoubling
	return waited>>doublings >= cutTicks && c.anyPresentIsNot(c.judge.Durable)
}

func (c *Certifier) anyPresentIsNot(fit func(executor string) bool) bool {
	return slices.ContainsFunc(c.cell.Executors, func(m node.Member) bool { return c.judge.Present(m.ID) && !c.state.Frozen(m.ID) && !fit(m.ID) })
}
