package store

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// The host waits while one buffer has more than maxBufferBytes, or during a resync, whose batches
	// can all fall into one branch, maxLoadedBytes. So it does while all are over their limit by one of overflowParts.
	maxBufferBytes, maxLoadedBytes = 256 << 20, 16 << 20
	overflowParts                  = 4
	// It also waits while one has a part in copyParts of that limit, and at least fullBytes, with which it is due for a drain.
	copyParts = 4
	fullBytes = 2 * bulkBytes
	// A plan that finds the buffers over their limit brings them under it by one of slackParts.
	slackParts = 128
	// A plan looks at about plannedBranches, but at each at least once in maxStride plans. That is
	// a few seconds, and in so large a store most wait for minutes.
	plannedBranches = 2048
	maxStride       = 24
	// graftBytes is the least that a resync must bring for a branch of its own.
	graftBytes = fullLoad * requestBytes
	// closingTime bounds how long Close drains.
	closingTime = 20 * time.Second

	// Only half as many drain while there is no hurry, which leaves the disk to readers.
	maxDrainers = 4
)

// bufferLimit gives way to what grows with the number of files, so that the whole stays under half the memory. The rest of that half
// is for a machine and the other cache. A standby leaves it unused, or else it would have to drain that much just when it is promoted.
func (t *Tree) bufferLimit() int64 {
	left := t.memoryBytes/100*35 - t.indexedBytes - t.directories.memory.Load()
	return min(max(left, t.memoryBytes/10), t.memoryBytes/6)
}

// logGrowth is the share by which a full log grows. Room that waits to be filled is paid for in drains
// if memory is short, and growing is paid for in copying and garbage.
func (t *Tree) logGrowth() float64 {
	if t.bufferedBytes < t.bufferLimit()*3/4 {
		return 1
	}
	return 0.2
}

// noteGrowth is told by how much the memory of a branch's buffer has grown.
func (t *Tree) noteGrowth(b *branch, bytes int64) {
	t.bufferedBytes += bytes
	if b.contents.Load().isSwollen() {
		t.swollen[b] = true
	}
}

// nextToPlan returns the swollen branches and, if it is wanted, an even sample of the others that is another each time.
func (t *Tree) nextToPlan(wantsSample bool) []*branch {
	branches := slices.Collect(maps.Keys(t.swollen))
	if !wantsSample {
		return branches
	}
	l := t.level.Load()
	stride := min(1+l.count()/plannedBranches, maxStride)
	t.plans++
	t.sampledAt = t.applied
	for b := range l.every(stride, t.plans%stride) {
		if !t.swollen[b] {
			branches = append(branches, b)
		}
	}
	return branches
}

func (t *Tree) makeDue(b *branch) {
	if !b.isDue && !b.draining {
		b.isDue = true
		b.dueSince = t.wheel.laps
		t.due = append(t.due, b)
	}
}

// plan chooses the branches that cannot wait for the wheel, and returns the size of the largest buffer.
//
// If memory is short, those go first whose load times its wait is highest. As with the size of an order in a
// warehouse, that gives the least writing for the memory: a hot branch gathers much in a short time, and a cold one waits long.
func (t *Tree) plan() (largestBytes int) {
	type candidate struct {
		branch   *branch
		ripeness float64
	}
	var candidates []candidate
	now := t.now()
	excess := t.bufferedBytes - t.bufferLimit()
	for i := 0; i < len(t.due) && excess > 0; i++ {
		excess -= t.due[i].contents.Load().buffer.memory()
	}
	for b := range t.swollen {
		if !b.contents.Load().isSwollen() {
			delete(t.swollen, b)
		}
	}
	// A sample takes time by the size of the store, which the small pieces of a resync must not pay for one by one.
	if excess > 0 {
		excess += t.bufferLimit() / slackParts
	}
	for _, b := range t.nextToPlan(excess > 0 || t.sampledAt != t.applied) {
		if b.isOverread() {
			t.wheel.add(b)
		}
		if excess <= 0 && !t.swollen[b] {
			continue
		}
		c := b.contents.Load()
		largestBytes = max(largestBytes, len(c.buffer.log))
		if b.draining || b.isDue || len(c.buffer.order) == 0 {
			continue
		}
		if c.isFull() || c.isHollow() {
			t.makeDue(b)
			excess -= c.buffer.memory()
		} else {
			candidates = append(candidates, candidate{b, c.bufferLoad() * (1 + now.Sub(b.oldest).Seconds())})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.ripeness, a.ripeness) })
	for i := 0; i < len(candidates) && excess > 0; i++ {
		t.makeDue(candidates[i].branch)
		excess -= candidates[i].branch.contents.Load().buffer.memory()
	}
	return largestBytes
}

func (t *Tree) startDrainers() {
	wanted := maxDrainers / 2
	if t.waiters > 0 || t.bufferedBytes > t.bufferLimit() {
		wanted = maxDrainers
	}
	for t.drainers < min(wanted, len(t.due)) {
		t.drainers++
		go t.drainDue()
	}
}

// makeRoom starts the drains that are due, and waits for them only if memory has run out, or one buffer is too large.
func (t *Tree) makeRoom(maxBranchBytes int) error {
	for t.failure == nil {
		largestBytes := t.plan()
		t.startDrainers()
		limit := t.bufferLimit()
		// A buffer that grows during its drain is copied twice, and the drain keeps what it was before.
		maxBranchBytes = min(maxBranchBytes, max(int(limit/copyParts), fullBytes))
		overflowing := func() bool { return t.bufferedBytes > limit+limit/overflowParts }
		if t.drainers == 0 || !overflowing() && largestBytes <= maxBranchBytes {
			break
		}
		t.noteWaiter(+1)
		t.startDrainers()
		t.drained.Wait()
		for t.drainers > 0 && overflowing() {
			t.drained.Wait()
		}
		t.noteWaiter(-1)
	}
	t.press()
	return t.failure
}

// planClosing chooses the branches that have much above their base, since no change will come.
func (t *Tree) planClosing() {
	for b := range t.level.Load().all() {
		c := b.contents.Load()
		if c.load() >= closingLoad || c.isHollow() {
			t.makeDue(b)
		}
	}
}

// drainAll adds the drains of a plan to those that are due, and makes them until a deadline.
func (t *Tree) drainAll(plan func(), deadline time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteWaiter(+1)
	defer t.noteWaiter(-1)
	plan()
	t.startDrainers()
	for t.drainers > 0 {
		if time.Now().After(deadline) {
			for _, b := range t.due {
				b.isDue = false
				t.wheel.add(b)
			}
			t.due = nil
		}
		t.drained.Wait()
	}
}

// A drain merges a branch's buffer with all its layers but the lowest few.
type drain struct {
	branch *branch
	merged *contents
	kept   int
	// Whatever it misses came after this checkpoint.
	after uint64
}

func (t *Tree) drainDue() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.due) > 0 && t.failure == nil {
		b := t.due[0]
		t.due[0] = nil
		t.due = t.due[1:]
		b.isDue = false
		b.draining = true
		d := drain{b, b.contents.Load(), t.layersToKeep(b), t.applied}
		if len(t.loose.batches) > 0 {
			d.after = t.loose.after
		}
		t.mu.Unlock()
		pieces, err := t.rewrite(d.merged, d.kept)
		t.mu.Lock()
		if err == nil {
			t.install(d, pieces)
		} else {
			t.failure = err
		}
		t.press()
		t.drained.Broadcast()
	}
	t.drainers--
	t.drained.Broadcast()
}

// rewrite merges a buffer with the layers above those that are kept. If any is kept it writes one patch, and otherwise new bases.
func (t *Tree) rewrite(c *contents, kept int) ([]piece, error) {
	windows := []window{{contents: c, showsDeletions: kept > 0}}
	whole := &windows[0]
	for i := kept; i < c.depth; i++ {
		whole.spans[i] = span{extent: c.stack[i], end: c.stack[i].index.leaves()}
	}
	release, err := t.readWindows(windows)
	if err != nil {
		return nil, err
	}
	defer release()
	p := packer{tree: t, isPatch: kept > 0}
	err = whole.eachOrRun(p.add, p.addRun)
	if err != nil {
		return nil, err
	}
	return p.finish()
}

// dismiss lets go of a branch that has left the level. Its buffer is no longer counted, but must stay for those still reading it.
func (t *Tree) dismiss(b *branch) {
	b.hasLeft = true
	t.wheel.remove(b)
	delete(t.swollen, b)
}

// install gives a drained branch its new extents. The changes that came meanwhile stay buffered.
func (t *Tree) install(d drain, pieces []piece) {
	b := d.branch
	current := b.contents.Load()
	missed := current.buffer.appendSince(newLog(len(current.buffer.log)-len(d.merged.buffer.log)), len(d.merged.buffer.log))
	// A root may have counted on the spool for some of those, and no later one may lack them.
	wereSpooled := b.spooled.logBytes > len(d.merged.buffer.log)
	t.bufferedBytes -= current.buffer.memory()
	if len(pieces) == 0 && (len(missed) > 0 || len(b.low) == 0) {
		pieces = []piece{{}}
	}
	successors := make([]*branch, len(pieces))
	for i, p := range pieces {
		var c contents
		for _, e := range d.merged.stack[:d.kept] {
			e.coveredBlocks += p.extent.blocks
			c.push(e)
		}
		if p.extent != nil {
			c.push(p.extent)
			t.indexedBytes += p.extent.memory()
		}
		if i == 0 {
			p.low = b.low
		}
		successors[i] = newBranch(p.low, c)
	}
	now := t.now()
	for share := range newLevel(successors).shares(missed) {
		t.noteGrowth(share.branch, share.branch.take(share.changes, t.secret, t.logGrowth(), now))
	}
	if len(successors) == 1 {
		// Nearly every drain ends so, and is spared a copy of the level.
		b.contents.Store(successors[0].contents.Load())
		b.oldest = now
		b.draining = false
		b.isMoving = false
		b.isUnsaved = false
		b.spooled = spooling{}
		t.dismiss(successors[0])
		successors[0] = b
		t.noteGrowth(b, 0)
	} else {
		t.level.Store(t.level.Load().replacing(b, successors...))
		t.dismiss(b)
	}
	if d.kept == 0 {
		b.patchReads.Store(0)
	}
	for _, successor := range successors {
		if len(successor.contents.Load().buffer.log) == 0 {
			continue
		}
		t.noteUnsaved(successor, max(d.after, b.savedThrough))
		if wereSpooled {
			t.makeSpooled(successor)
		}
	}
	for _, e := range d.merged.layers()[d.kept:] {
		t.indexedBytes -= e.memory()
		t.retire(e)
	}
	t.isCommitted = false
	t.turnWheel(0)
}
