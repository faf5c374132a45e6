package store

import (
	"cmp"
	"math"
	"slices"
)

// minRetiredBytes is the least space that is worth an early commit.
const minRetiredBytes = 8 << 20

// A save adds some buffers' news to the spool. It may then commit, which is to replace the root.
type save struct {
	spooled []savedBranch
	// root is nil if there is no commit. The retired extents are free once it is on disk.
	root    *root
	retired []*extent
}

func (t *Tree) makeSpooled(b *branch) {
	if !b.isToBeSpooled {
		b.isToBeSpooled = true
		t.toSpool = append(t.toSpool, b)
	}
}

// startSaving has the spooling and the commit that are wanted made in the background.
func (t *Tree) startSaving() {
	if t.isSaving || !t.hasSavingToDo() {
		return
	}
	t.isSaving = true
	t.savingSince = t.wheel.laps
	go func() {
		for more := true; more; {
			// The error is kept in failure, for the next caller.
			_ = t.save(false)
			t.mu.Lock()
			more = t.hasSavingToDo()
			t.isSaving = more
			t.savingSince = t.wheel.laps
			t.press()
			t.drained.Broadcast()
			t.mu.Unlock()
		}
	}()
}

func (t *Tree) hasSavingToDo() bool {
	return (t.wantsCommit || len(t.toSpool) > 0) && !t.closed && t.failure == nil
}

// retire notes that an extent has left the tree. Only a commit can free it, so
// one is brought forward when it would free more than that would cost.
func (t *Tree) retire(e *extent) {
	t.retired = append(t.retired, e)
	t.retiredBlocks += e.blocks
	worthwhileBytes := max(minRetiredBytes, t.space.fileBlocks()*blockBytes/32)
	if t.retiredBlocks*blockBytes >= worthwhileBytes {
		t.wantsCommit = true
	}
}

// Flush commits: when it returns, all that was added before it began would survive a power cut.
func (t *Tree) Flush() error {
	t.mu.Lock()
	t.noteWaiter(+1)
	t.mu.Unlock()
	err := t.save(true)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.noteWaiter(-1)
	return err
}

// save does what is wanted, or if it is to be whole, spools all that is unsaved and commits.
func (t *Tree) save(isWhole bool) error {
	t.committing.Lock()
	defer t.committing.Unlock()
	s := t.beginSave(isWhole)
	err := t.spool(s.spooled)
	if err == nil && s.root != nil {
		err = t.commit(s)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.failure = cmp.Or(t.failure, err)
	if err == nil && s.root != nil {
		t.oldest = s.root.oldest
		t.newest = s.root.newest
	}
	return t.failure
}

func (t *Tree) commit(s save) error {
	s.root.reels = t.reels
	s.root.serial = t.serial.Load()
	err := t.disk.syncLeaves()
	if err == nil {
		err = t.disk.replaceRoot(s.root.encode())
	}
	if err != nil {
		return err
	}
	t.space.reclaim(s.retired)
	return t.shrink()
}

func (t *Tree) beginSave(isWhole bool) (s save) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed || t.failure != nil {
		return s
	}
	commits := isWhole || t.wantsCommit
	t.wantsCommit = false
	if commits {
		t.gather()
	}
	if isWhole && !t.isCommitted {
		for b := range t.level.Load().all() {
			// The next Open should find no garbage.
			b.spooled.isStale = b.spooled.isStale || t.isClosing.Load()
			t.makeSpooled(b)
		}
	}
	s.spooled = t.takeSpooled()
	if commits && !t.isCommitted {
		s.root = t.snapshot()
		s.retired = append(t.retired, t.dropReels(s.root)...)
		t.retired = nil
		t.retiredBlocks = 0
	}
	return s
}

// takeSpooled counts as saved the branches that are to be spooled. No commit can come before they are.
func (t *Tree) takeSpooled() (taken []savedBranch) {
	for _, b := range t.toSpool {
		b.isToBeSpooled = false
		c := b.contents.Load()
		if b.hasLeft || len(c.buffer.log) == 0 {
			continue
		}
		if b.spooled.name == 0 || b.spooled.isStale {
			b.spooled = spooling{name: t.serial.Add(1)}
		}
		if b.spooled.logBytes < len(c.buffer.log) {
			taken = append(taken, savedBranch{b.low, *c, b.spooled})
			t.isCommitted = false
		}
		b.spooled.logBytes = len(c.buffer.log)
		b.isUnsaved = false
	}
	t.toSpool = nil
	return taken
}

func (t *Tree) snapshot() *root {
	l := t.level.Load()
	r := &root{oldest: t.applied, newest: max(t.applied, t.newest), secret: t.secret}
	r.branches = make([]savedBranch, 0, l.count())
	t.isCommitted = true
	for b := range l.all() {
		r.branches = append(r.branches, savedBranch{b.low, *b.contents.Load(), b.spooled})
		if b.isUnsaved {
			r.oldest = min(r.oldest, b.savedThrough)
			t.isCommitted = false
		}
	}
	return r
}

// dropReels takes out of the spool, and returns, the reels that a root does not need. If the rest are
// mostly garbage, it has every buffer spooled anew in its turn, which at most doubles what is spooled.
func (t *Tree) dropReels(r *root) (dropped []*extent) {
	var firstName uint64 = math.MaxUint64
	var liveBytes, spoolBytes int64
	for i := range r.branches {
		if s := r.branches[i].spooled; s.name != 0 {
			firstName = min(firstName, s.name)
			liveBytes += int64(s.logBytes)
		}
	}
	for len(t.reels) > 0 && t.reels[0].serial < firstName {
		dropped = append(dropped, t.reels[0])
		t.reels = t.reels[1:]
	}
	t.reels = slices.Clone(t.reels)
	for _, reel := range t.reels {
		spoolBytes += reel.blocks * blockBytes
	}
	if firstName >= t.renewedBelow && spoolBytes > liveBytes*5/2+minRetiredBytes {
		t.renewSpool()
	}
	return dropped
}

// renewSpool makes all the present reels garbage within a lap.
func (t *Tree) renewSpool() {
	t.renewedBelow = t.serial.Load()
	for b := range t.level.Load().all() {
		if b.spooled.name != 0 {
			b.spooled.isStale = true
			t.wheel.add(b)
		}
	}
}
