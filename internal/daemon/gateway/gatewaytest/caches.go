package gatewaytest

import (
	"slices"
	"time"

	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// A test that acts just before some read or write needs that read to reach the cell, and its own write not to wait.
// So meanwhile the cell gives no cache lease, as a busy one would not.

// endCacheLeases has all holders release. It needs the lock, and lets go of that while it waits.
func (c *Cell) endCacheLeases() {
	for leased := c.machine.Leased(); len(leased) > 0; leased = c.machine.Leased() {
		c.apply(nil)
		c.recalls = append(c.recalls, &wire.Notice{Through: c.round, Directories: leased})
		c.mu.Unlock()
		time.Sleep(5 * time.Millisecond)
		c.mu.Lock()
	}
}

// fateOf needs the lock.
func (c *Cell) fateOf(gateway int, calls []meta.Call) Fate {
	if c.uncached {
		calls = slices.DeleteFunc(slices.Clone(calls), func(call meta.Call) bool { return call.Op.IsCaching() })
	}
	if c.fate == nil || len(calls) == 0 {
		return Answered
	}
	return c.fate(gateway, calls)
}

func (c *Cell) withholds(op meta.Op) bool {
	return c.uncached && (op == meta.OpCache || op == meta.OpRenewCache)
}

// recallsAfter returns all but the first so many.
func (c *Cell) recallsAfter(heard int) []*wire.Notice {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.recalls[heard:]
}
