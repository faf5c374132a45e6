package lsm

import (
	"math"
	"slices"
	"sync"
	"time"
)

// A cell's logs and all its stores may share one disk. So background work is spread out, at rates that follow what the tree is being given.
const (
	// The least rates are in bytes a second.
	leastFlushRate = 24 << 20
	leastMergeRate = 2 << 20
	// A flush goes flushFactor times as fast as the intake, and a tree's merges together as fast as it.
	flushFactor = 4
	// behindFactor speeds up a merge that is behind.
	behindFactor = 4
)

// intake measures how fast checkpoints bring bytes. It forgets in about a second, so work that a burst has left over is done at the pace of what follows.
type intake struct {
	mu    sync.Mutex
	bytes float64
	at    time.Time
}

// add returns the rate in bytes a second, with so many more counted.
func (i *intake) add(bytes int64) float64 {
	i.mu.Lock()
	defer i.mu.Unlock()
	now := time.Now()
	i.bytes = i.bytes*math.Exp(-now.Sub(i.at).Seconds()) + float64(bytes)
	i.at = now
	return i.bytes
}

func (i *intake) rate() float64 { return i.add(0) }

// budget shares a rate among those who spend from it.
type budget struct {
	mu sync.Mutex
	// paid is when all that has been spent is paid for.
	paid time.Time
}

// spend returns how long to rest after moving so many bytes. The time that moving them took counts, but none before that.
func (b *budget) spend(bytes int, rate float64) time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	b.paid = b.paid.Add(time.Duration(float64(bytes) / rate * float64(time.Second)))
	if b.paid.Before(now) {
		b.paid = now
	}
	return b.paid.Sub(now)
}

func (t *Tree) sleep(span time.Duration) {
	select {
	case <-t.closing:
	case <-time.After(span):
	}
}

// paceFlush rests, unless a caller is waiting for a flush.
func (t *Tree) paceFlush(bytes int) {
	t.press()
	if t.awaited.Load() == 0 {
		t.sleep(t.flushBudget.spend(bytes, max(leastFlushRate, flushFactor*t.intake.rate())))
	}
}

// paceJoin keeps ahead of the loads.
func (t *Tree) paceJoin(bytes int) {
	t.sleep(t.joinBudget.spend(bytes, max(leastFlushRate, flushFactor*t.loads.rate())))
}

// rest keeps all the merges of a tree to one rate, which rises with the number of runs, unless flushes may soon have to wait for them.
func (m *merge) rest(bytes int) {
	t := m.tree
	t.press()
	stored := t.current.Load().stored()
	if len(stored) >= urgentRuns {
		return
	}
	haste := max(1, 1+float64(len(stored)-manyRuns)/2)
	if m.isBehind(stored) {
		haste = max(haste, behindFactor)
	}
	t.sleep(t.mergeBudget.spend(bytes, haste*max(leastMergeRate, t.intake.rate())))
}

// isBehind reports whether the newer runs come to more than this merge's own.
func (m *merge) isBehind(stored []*run) bool {
	var newer int64
	for _, r := range stored {
		if slices.Contains(m.output, r) || slices.Contains(m.inputs, r) {
			break
		}
		newer += r.weight
	}
	return newer > weightOf(m.output)+weightOf(m.inputs)
}
