package lsm

import "time"

// flushBytes is the size at which the runs in memory are flushed. It differs from copy to copy, since all take the same checkpoints.
func (t *Tree) flushBytes() int64 {
	const phaseShare = 8
	spare := max(t.disk.filterRoom.Load(), 0) * t.options.SparePercent / 100
	return int64(float64(t.options.MemoryBytes+spare) * (1 - t.disk.phase/phaseShare))
}

// untilFlush returns the wait for this copy's next time to flush that is at least half a period away.
// Those times go by the wall clock, so that copies keep apart whenever each was started.
func untilFlush(now time.Time, phase float64) time.Duration {
	own := now.Truncate(flushPeriod).Add(time.Duration(phase * float64(flushPeriod)))
	for own.Sub(now) < flushPeriod/2 {
		own = own.Add(flushPeriod)
	}
	return own.Sub(now)
}

func (t *Tree) keepFlushed() {
	var due <-chan time.Time
	for {
		select {
		case <-t.closing:
			return
		case <-due:
		case <-t.unflushed:
			if due == nil {
				due = time.After(untilFlush(time.Now(), t.disk.phase))
			}
			if t.current.Load().memoryBytes() < t.flushBytes() {
				continue
			}
		}
		// What comes during the flush has its time counted from here.
		due = time.After(untilFlush(time.Now(), t.disk.phase))
		t.flushIf(t.isAhead)
	}
}

// isAhead reports whether the tree has anything that its manifest lacks.
func (t *Tree) isAhead() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.current.Load().inMemory > 0 || t.applied > t.synced.Load()
}

func (t *Tree) isOverfull() bool { return t.current.Load().memoryBytes() > 2*t.flushBytes() }

// makeRoom usually only has to wait for the flush that is under way.
func (t *Tree) makeRoom() { t.awaitFlushIf(t.isOverfull) }

// Flush makes all that was written durable. A failure also reaches every later write.
func (t *Tree) Flush() error {
	t.awaitFlushIf(func() bool { return true })
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failure
}

func (t *Tree) awaitFlushIf(isNeeded func() bool) {
	defer t.disk.Hurry()()
	t.awaited.Add(1)
	defer t.awaited.Add(-1)
	t.flushIf(isNeeded)
}

// flushIf asks once any earlier flush has ended.
func (t *Tree) flushIf(isNeeded func() bool) {
	t.flushing.Lock()
	defer t.flushing.Unlock()
	if !isNeeded() {
		return
	}
	t.flushBegan.Store(new(time.Now()))
	err := t.flush()
	t.flushBegan.Store(nil)
	t.press()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fail(err)
}

// flush turns the runs in memory into one stored run, all at once, since its mark must be true of all of it.
func (t *Tree) flush() error {
	err := t.awaitFewerRuns()
	if err != nil {
		return err
	}
	runs, mark, to := t.takeForFlush()
	var tables []*table
	for from := []byte{}; from != nil && err == nil; {
		var written []*table
		written, from, err = t.mergeTable(runs, from, to)
		tables = append(tables, written...)
	}
	if err != nil {
		t.detachAll(tables)
		return err
	}
	t.mu.Lock()
	if len(runs) > 0 {
		t.replace(runs, newRuns(tables, nil, false), nil)
		t.startMerges()
	}
	t.flushed = mark
	t.mu.Unlock()
	signal(t.unjoined)
	return t.save()
}

func (t *Tree) awaitFewerRuns() error {
	t.mu.Lock()
	defer t.mu.Unlock()
	for t.merges > 0 && len(t.current.Load().stored()) >= maxRuns {
		t.merged.Wait()
	}
	return t.failure
}

// takeForFlush sets the runs in memory aside. Newer ones go on being merged, so a slow disk does not slow lookups.
func (t *Tree) takeForFlush() (runs []*run, mark uint64, to target) {
	t.tidying.Lock()
	defer t.tidying.Unlock()
	t.mu.Lock()
	defer t.mu.Unlock()
	v := t.current.Load()
	runs = v.runs[:v.inMemory]
	for _, r := range runs {
		r.merging = true
	}
	return runs, t.applied, target{isOldest: len(v.stored()) == 0, pace: t.paceFlush}
}
