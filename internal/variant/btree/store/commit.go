package store

import (
	"cmp"
	"time"
)

const (
	// commitDelay is the longest that a change waits for a commit to begin.
	commitDelay = 10 * time.Second
	// minRetiredBytes is the least space that is worth an early commit.
	minRetiredBytes = 8 << 20
)

// commitWithin has a commit begin in the background, unless one is to begin sooner.
func (t *Tree) commitWithin(delay time.Duration) {
	if t.nextCommit == nil {
		// The error is kept in failure, for the next caller.
		t.nextCommit = time.AfterFunc(delay, func() { _ = t.Flush() })
	} else if delay == 0 && t.nextCommit.Stop() {
		t.nextCommit.Reset(0)
	}
}

// retire notes that an extent, or nil, has left the tree. Only a commit can free it, and a commit
// may write every buffer, so one is brought forward when it would free more than that would cost.
func (t *Tree) retire(e *extent) {
	if e != nil {
		t.retired = append(t.retired, e)
		t.retiredBlocks += e.blocks
	}
	worthwhileBytes := max(minRetiredBytes, t.bufferedBytes, t.space.fileBlocks()*blockBytes/32)
	if t.retiredBlocks*blockBytes >= worthwhileBytes {
		t.commitWithin(0)
	} else {
		t.commitWithin(commitDelay)
	}
}

// Flush commits: when it returns, all that was added before it began would survive a power cut.
func (t *Tree) Flush() error {
	t.committing.Lock()
	defer t.committing.Unlock()
	snapshot, retired, err := t.beginCommit()
	if snapshot == nil {
		return err
	}
	err = t.spool(snapshot.branches)
	snapshot.reels = t.reels
	snapshot.serial = t.serial.Load()
	if err == nil {
		err = t.disk.syncLeaves()
	}
	if err == nil {
		err = t.disk.replaceRoot(snapshot.write)
	}
	if err == nil {
		err = t.space.reclaim(retired, t.shrink)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failure = cmp.Or(t.failure, err)
	if err == nil {
		t.mark = snapshot.mark
	}
	return t.failure
}

// shrink leaves a store that is in use its room. It would soon need that again, and freeing can cost a disk as much as writing.
func (t *Tree) shrink(size int64) error {
	if !t.isClosing.Load() {
		return nil
	}
	return t.disk.truncateLeaves(size)
}

// beginCommit returns the root to write, if any, and the extents that are free once it is on disk.
func (t *Tree) beginCommit() (*root, []*extent, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.nextCommit == nil || t.closed || t.failure != nil {
		return nil, nil, t.failure
	}
	t.nextCommit.Stop()
	t.nextCommit = nil
	retired := t.retired
	beginsAnew := t.isSpoolWasteful()
	if beginsAnew {
		retired = append(retired, t.reels...)
		t.reels = nil
	}
	l := t.level.Load()
	snapshot := &root{mark: t.applied, secret: t.secret, branches: make([]savedBranch, 0, l.count())}
	for b := range l.all() {
		c := b.contents.Load()
		if len(c.buffer.log) > 0 && (beginsAnew || b.spooled.name == 0) {
			b.spooled = spooling{name: t.serial.Add(1)}
		}
		snapshot.branches = append(snapshot.branches, savedBranch{b.low, *c, b.spooled})
		b.spooled.logBytes = len(c.buffer.log)
	}
	t.retired = nil
	t.retiredBlocks = 0
	return snapshot, retired, nil
}
