package lsm

import (
	"sync"
	"time"
)

// pressure is how near the trees of a disk are to keeping their host waiting. The Writer is told of the nearest.
type pressure struct {
	mu     sync.Mutex
	shares map[*Tree]float64
	// waiting counts the calls of the host that are waiting already.
	waiting int
}

// Hurry keeps the disk's writes from resting until done is called.
func (d *Disk) Hurry() (done func()) {
	d.press(func(p *pressure) { p.waiting++ })
	return func() { d.press(func(p *pressure) { p.waiting-- }) }
}

func (d *Disk) press(change func(*pressure)) {
	p := &d.pressure
	p.mu.Lock()
	defer p.mu.Unlock()
	change(p)
	highest := float64(p.waiting)
	for _, share := range p.shares {
		highest = max(highest, share)
	}
	d.writer.Press(min(highest, 1))
}

// press reports whichever is nearest to its bound: the memory, the stored runs, or the age of the mark.
func (t *Tree) press() {
	// A flush begins at most one and a half periods after a checkpoint, whose mark is due within a minute.
	const usualFlush, longestFlush = flushPeriod / 3, time.Minute - flushPeriod*3/2
	t.disk.press(func(p *pressure) {
		v := t.current.Load()
		share := max(0, float64(v.memoryBytes())/float64(t.flushBytes())-1, float64(len(v.stored())-manyRuns)/(maxRuns-manyRuns))
		began := t.flushBegan.Load()
		if began != nil {
			share = max(share, float64(time.Since(*began)-usualFlush)/float64(longestFlush-usualFlush))
		}
		p.shares[t] = share
	})
}
