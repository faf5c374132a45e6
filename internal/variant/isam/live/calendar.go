package live

import "iter"

// Calendar is an ordered set of timers, each of which is a deadline and a number. Its zero value is empty.
//
// Under load dozens share each millisecond, so most come and go by a hash, and without a search among all the others.
type Calendar struct {
	timers Groups
	// deadlines has each one that some timer has, with the minor number 0.
	deadlines Index
}

// WarmBucket must come well before WarmTimers, if that is not to wait.
func (c *Calendar) WarmBucket(deadline uint64) { c.timers.WarmBucket(deadline) }

// WarmTimers asks for those that have a deadline.
func (c *Calendar) WarmTimers(deadline uint64) { c.timers.WarmPairs(deadline) }

// Has reports whether the calendar has a timer.
func (c *Calendar) Has(timer Pair) bool {
	next, found := c.timers.bucket(timer.Major).next(timer)
	return found && next == timer
}

func (c *Calendar) insert(timer Pair) {
	b := c.timers.bucket(timer.Major)
	if !b.hasAny(timer.Major) {
		c.deadlines.Insert(Pair{Major: timer.Major})
	}
	b.insert(timer)
}

func (c *Calendar) delete(timer Pair) {
	b := c.timers.bucket(timer.Major)
	b.delete(timer)
	if !b.hasAny(timer.Major) {
		c.deadlines.Delete(Pair{Major: timer.Major})
	}
}

// From yields the timers that are not below one. The calendar is not changed meanwhile.
func (c *Calendar) From(least Pair) iter.Seq[Pair] {
	return func(yield func(Pair) bool) {
		for from := range c.deadlines.From(Pair{Major: least.Major}) {
			if from.Major == least.Major {
				from = least
			}
			for timer := range c.timers.bucket(from.Major).from(from) {
				if timer.Major != from.Major {
					break
				}
				if !yield(timer) {
					return
				}
			}
		}
	}
}
