package mount

import (
	"sync/atomic"
	"time"
)

// maxSkew is how far this machine's clock may be from the cell's and still date writes. The cell's own time trails by some round trips.
const maxSkew = 2 * time.Second

// clock dates writes, of which the cell hears only later. It is this machine's, unless that has proved wrong.
type clock struct {
	// offset is added to this machine's time, in nanoseconds.
	offset atomic.Int64
}

func (c *clock) now() int64 { return time.Now().UnixNano() + c.offset.Load() }

// check takes the time at which the cell ran a write that has just been answered. It reports whether the clock was right, and sets it.
func (c *clock) check(sent time.Time, ran int64) (wasRight bool) {
	answered := time.Now()
	fits := func(offset int64) bool {
		return sent.Add(-maxSkew).UnixNano() <= ran-offset && ran-offset <= answered.Add(maxSkew).UnixNano()
	}
	wasRight = fits(c.offset.Load())
	if fits(0) {
		c.offset.Store(0)
	} else if !wasRight {
		c.offset.Store(ran - answered.UnixNano())
	}
	return wasRight
}
