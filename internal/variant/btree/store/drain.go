package store

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A drain costs the whole extent, however little the buffer holds, and a buffer costs memory for as
// long as it waits. The sum is least if each branch is drained when its load (the buffer's share of
// the extent) times its wait reaches one constant. So a hot branch gathers many changes for each leaf
// in a short time, a cold one may wait for hours, and no memory is spent where it saves little.
const (
	// ripeSeconds is that constant, for as long as the buffers are within their limit.
	ripeSeconds = 20.0
	// fullLoad is drained at once, since waiting can save little more of the writing.
	fullLoad = 4.0
	// A branch that has gone quiet will gather nothing more, and is drained if it has quietLoad.
	quietLoad = 1.0 / 16
	quietTime = 5 * time.Second
	// requestBytes is what the disk could have transferred for the cost of a drain's two requests.
	requestBytes = 32 << 10
	// bulkBytes is more than ordinary writes bring to one branch in a checkpoint.
	bulkBytes = 1 << 20
	// maxBufferBytes holds back a resync, whose batches can all fall into one branch.
	maxBufferBytes = 16 << 20
	// maxBufferedBytes bounds the spool, which Open must read, however much memory there is.
	maxBufferedBytes = 512 << 20
	// Drains that have no hurry rewrite the file at most once in rewriteTime, or else write minPaceBytes a second.
	// Otherwise a bulk deposit's branches, which all go quiet together, would take the whole disk.
	rewriteTime  = 256 * time.Second
	minPaceBytes = 4 << 20
	// paceBurst is how much of an unused pace is saved up: about the time between checkpoints.
	paceBurst = 250 * time.Millisecond
	// A plan looks at about plannedBranches, but at each at least once in maxStride plans. That is
	// a few seconds, and in so large a store most wait for minutes.
	plannedBranches = 4096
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
	return min(max(left, t.memoryBytes/10), t.memoryBytes/6, maxBufferedBytes)
}

// load is the buffer's size as a share of what draining it would cost. Deletions
// are small, but slow readers down by their number, so that counts too.
func (c *contents) load() float64 {
	costBytes := requestBytes
	costRecords := requestBytes / 64
	if c.extent != nil {
		costBytes += c.extent.leafBlocks * blockBytes
		costRecords += c.extent.records
	}
	liveBytes := len(c.buffer.log) - c.buffer.deadBytes
	return max(float64(liveBytes)/float64(costBytes), float64(len(c.buffer.order))/float64(costRecords))
}

// isHollow says that a listing would pass over more deleted records here than it finds. A row of such
// branches would make one request cost any amount, so they do not wait. Nobody lists sessions' records.
func (c *contents) isHollow() bool {
	const fewDeletions = 512
	tolerated := fewDeletions
	if c.extent != nil {
		// A branch of large records, or one that has been thinned, has few in all.
		tolerated = c.extent.records/2 + min(fewDeletions, c.extent.records/4)
	}
	if c.buffer.deletions <= tolerated {
		return false
	}
	stem := c.buffer.stem
	return len(stem) == 0 || isFiltered(stem) || stem[0] == backlinkTable || stem[0] == trashTable
}

// isSwollen says that every plan must look at the branch.
func (c *contents) isSwollen() bool {
	return len(c.buffer.log) >= bulkBytes || c.load() >= fullLoad || c.isHollow()
}

// noteGrowth is told by how much the memory of a branch's buffer has grown.
func (t *Tree) noteGrowth(b *branch, bytes int64) {
	t.bufferedBytes += bytes
	if b.contents.Load().isSwollen() {
		t.swollen[b] = true
	}
}

// nextToPlan returns the swollen branches, and an even sample of the others that is another each time.
func (t *Tree) nextToPlan() []*branch {
	l := t.level.Load()
	stride := min(1+l.count()/plannedBranches, maxStride)
	if t.isClosing.Load() {
		stride = 1
	}
	t.plans++
	branches := slices.Collect(maps.Keys(t.swollen))
	for b := range l.every(stride, t.plans%stride) {
		if !t.swollen[b] {
			branches = append(branches, b)
		}
	}
	return branches
}

// plan chooses the branches to drain as things will stand at a given time, and sets drainers to work.
// It returns the size of the largest buffer.
func (t *Tree) plan(now time.Time) (largestBytes int) {
	type candidate struct {
		branch   *branch
		contents *contents
		ripeness float64
		isRipe   bool
	}
	var candidates []candidate
	t.due = nil
	excess := t.bufferedBytes - t.bufferLimit()
	for b := range t.swollen {
		if b.hasLeft || !b.contents.Load().isSwollen() {
			delete(t.swollen, b)
		}
	}
	for _, b := range t.nextToPlan() {
		c := b.contents.Load()
		largestBytes = max(largestBytes, len(c.buffer.log))
		if b.draining || len(c.buffer.order) == 0 {
			continue
		}
		load := c.load()
		ripeness := load * (1 + now.Sub(b.oldest).Seconds())
		isRipe := ripeness >= ripeSeconds || load >= quietLoad && now.Sub(b.newest) >= quietTime
		if load >= fullLoad || c.isHollow() || isRipe && t.isClosing.Load() {
			t.due = append(t.due, b)
			excess -= c.buffer.memory()
		} else if isRipe || excess > 0 {
			candidates = append(candidates, candidate{b, c, ripeness, isRipe})
		}
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(b.ripeness, a.ripeness) })
	if t.pacedUntil.Before(now.Add(-paceBurst)) {
		t.pacedUntil = now.Add(-paceBurst)
	}
	bytesASecond := max(minPaceBytes, float64(t.space.fileBlocks()*blockBytes)/rewriteTime.Seconds())
	for _, c := range candidates {
		if excess > 0 {
			t.due = append(t.due, c.branch)
			excess -= c.contents.buffer.memory()
		} else if c.isRipe && t.pacedUntil.Before(now) {
			t.due = append(t.due, c.branch)
			t.pacedUntil = t.pacedUntil.Add(time.Duration(float64(c.contents.drainBytes()) / bytesASecond * float64(time.Second)))
		}
	}
	return largestBytes
}

// drainBytes is about what a drain would write.
func (c *contents) drainBytes() int {
	bufferBytes := len(c.buffer.log) - c.buffer.deadBytes
	if c.extent == nil {
		return bufferBytes
	}
	return max(bufferBytes, int(c.extent.blocks)*blockBytes)
}

func (t *Tree) startDrainers(wanted int) {
	for t.drainers < min(wanted, len(t.due)) {
		t.drainers++
		go t.drainDue()
	}
}

// makeRoom starts the drains that are due, and waits for them only if memory has run out.
func (t *Tree) makeRoom() error {
	for t.failure == nil {
		largestBytes := t.plan(time.Now())
		limit := t.bufferLimit()
		if t.bufferedBytes > limit || largestBytes >= bulkBytes {
			t.startDrainers(maxDrainers)
		} else {
			t.startDrainers(maxDrainers / 2)
		}
		overflowing := func() bool { return t.bufferedBytes > limit+limit/4 }
		if t.drainers == 0 || !overflowing() && largestBytes <= maxBufferBytes {
			break
		}
		t.drained.Wait()
		for t.drainers > 0 && overflowing() {
			t.drained.Wait()
		}
	}
	return t.failure
}

// planClosing counts every branch as quiet, since no change will come.
func (t *Tree) planClosing() {
	t.isClosing.Store(true)
	t.plan(time.Now().Add(quietTime))
}

// planShrinking chooses the extents at the end of the file that the holes before them could take.
func (t *Tree) planShrinking() {
	var usedBlocks int64
	var placed []*branch
	extentOf := func(b *branch) *extent { return b.contents.Load().extent }
	for b := range t.level.Load().all() {
		if extentOf(b) != nil {
			usedBlocks += extentOf(b).blocks
			placed = append(placed, b)
		}
	}
	// Some holes are too small for any extent, and a few others are not worth the time.
	enoughBlocks := usedBlocks + usedBlocks/32 + minRetiredBytes/blockBytes/4
	t.due = slices.DeleteFunc(placed, func(b *branch) bool { return extentOf(b).end() <= enoughBlocks })
	slices.SortFunc(t.due, func(a, b *branch) int { return byStart(extentOf(b).run, extentOf(a).run) })
}

// drainAll waits for the drains that are under way, and then makes those of a plan, until a deadline.
func (t *Tree) drainAll(plan func(), deadline time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.due = nil
	for t.drainers > 0 {
		t.drained.Wait()
	}
	plan()
	t.startDrainers(maxDrainers)
	for t.drainers > 0 {
		if time.Now().After(deadline) {
			t.due = nil
		}
		t.drained.Wait()
	}
}

func (t *Tree) drainDue() {
	t.mu.Lock()
	defer t.mu.Unlock()
	for len(t.due) > 0 && t.failure == nil {
		b := t.due[0]
		t.due = t.due[1:]
		b.draining = true
		merged := b.contents.Load()
		t.mu.Unlock()
		pieces, err := t.rewrite(merged)
		t.mu.Lock()
		if err == nil {
			t.install(b, merged, pieces)
		} else {
			t.failure = err
		}
		t.drained.Broadcast()
	}
	t.due = nil
	t.drainers--
	t.drained.Broadcast()
}

// rewrite merges a buffer into its leaves, and writes them as new extents.
func (t *Tree) rewrite(c *contents) ([]piece, error) {
	windows := []window{{contents: c}}
	whole := &windows[0]
	if c.extent != nil {
		whole.end = c.extent.index.leaves()
	}
	release, err := t.readWindows(windows)
	if err != nil {
		return nil, err
	}
	defer release()
	p := packer{tree: t}
	err = whole.eachOrRun(p.add, p.addRun)
	if err != nil {
		return nil, err
	}
	return p.finish()
}

// install gives a drained branch its new extents. The changes that came meanwhile stay buffered.
func (t *Tree) install(b *branch, merged *contents, pieces []piece) {
	current := b.contents.Load()
	missed := current.buffer.appendSince(nil, len(merged.buffer.log))
	t.bufferedBytes -= current.buffer.memory()
	t.indexedBytes -= merged.extent.memory()
	if len(pieces) == 0 && (len(missed) > 0 || len(b.low) == 0) {
		pieces = []piece{{}}
	}
	now := time.Now()
	successors := make([]*branch, len(pieces))
	for i, p := range pieces {
		if i == 0 {
			p.low = b.low
		}
		successors[i] = newBranch(p.low, contents{extent: p.extent}, now)
		t.indexedBytes += p.extent.memory()
	}
	for share := range newLevel(successors).shares(missed) {
		t.noteGrowth(share.branch, share.branch.take(share.changes, t.secret, now))
	}
	if len(successors) == 1 {
		// Nearly every drain ends so, and is spared a copy of the level.
		b.contents.Store(successors[0].contents.Load())
		b.oldest = now
		b.draining = false
		b.spooled = spooling{}
		successors[0].hasLeft = true
		t.noteGrowth(b, 0)
	} else {
		t.level.Store(t.level.Load().replacing(b, successors...))
		b.hasLeft = true
	}
	t.retire(merged.extent)
}
