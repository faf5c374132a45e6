package store

import (
	"maps"
	"slices"
	"time"
)

// The catalog is written at most every commitEvery, since that takes three syncs, and every idleCommitEvery if only its marks have moved.
const (
	commitEvery     = 2 * time.Second
	idleCommitEvery = 10 * time.Second
)

// marks are two checkpoints. The disk has every change through oldest, and none after newest.
type marks struct{ oldest, newest uint64 }

// uncommitted is how the published layout differs from the catalog on disk.
type uncommitted struct {
	// since is when that catalog was made.
	since time.Duration
	// written says that there are new areas, which have yet to be synced.
	written bool
	// replaced has the extents of the areas that only that catalog has.
	replaced      []extent
	replacedBytes int
}

func (t *Tables) writeUntilStopped() {
	turns := time.NewTicker(turnEvery)
	defer turns.Stop()
	for t.err() == nil {
		select {
		case <-t.stop:
			return
		case <-t.toRewrite:
			t.alone(t.rewriteSome)
		case <-turns.C:
			t.alone(t.takeTurn)
		}
	}
}

// alone does some writing, unless any has failed: nothing is known of the disk after that.
func (t *Tables) alone(write func() error) {
	t.writing.Lock()
	defer t.writing.Unlock()
	if t.err() == nil {
		t.fail(write())
	}
}

func (t *Tables) snapshot() (*edition, moment) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.edition.Load(), t.now()
}

// rewriteSome makes one pass of the rewrites that memory or deletions call for.
func (t *Tables) rewriteSome() error {
	e, now := t.snapshot()
	rewrites := t.chooseRewrites(e, now)
	if len(rewrites) == 0 {
		return nil
	}
	wake(t.toRewrite)
	return t.carryOut(pass{begun: now, rewrites: rewrites})
}

// rewriteCheap rewrites the sections whose pending rows outweigh what would be carried along. Nothing is appended meanwhile.
func (t *Tables) rewriteCheap() error {
	e, now := t.snapshot()
	var cheap []rewrite
	for _, s := range e.sections {
		r := t.planRewrite(s)
		if len(r.old.pending.log) > 0 && r.carriedBytes() <= r.old.pending.rowBytes() {
			cheap = append(cheap, r)
		}
	}
	for rewrites := range slices.Chunk(cheap, 4*rewriters) {
		err := t.carryOut(pass{begun: now, rewrites: rewrites})
		if err != nil {
			return err
		}
	}
	return nil
}

// takeTurn saves the sections that are due, and moves the marks.
func (t *Tables) takeTurn() error {
	e, now := t.snapshot()
	due := t.due(e.sections, now)
	if len(due) > 0 {
		err := t.save(due[len(due)-1].unsavedSince, len(due))
		if err != nil {
			return err
		}
	}
	waited := now.elapsed - t.uncommitted.since
	if waited >= idleCommitEvery || waited >= commitEvery && t.uncommitted.written {
		return t.commit()
	}
	return nil
}

// save writes the sections that have been unsaved since a moment or longer, up to a number of them.
// Each pass takes them as they are by then, and gives way to the rewrites that keep Append from waiting.
func (t *Tables) save(through moment, most int) error {
	for {
		e, now := t.snapshot()
		unsaved := slices.DeleteFunc(e.sections.unsaved(), func(s *section) bool { return s.unsavedSince.compare(through) > 0 })
		p, taken := t.saving(unsaved[:min(most, len(unsaved))], now)
		if taken == 0 {
			return nil
		}
		most -= taken
		err := t.carryOut(p)
		if err != nil {
			return err
		}
		err = t.rewriteSome()
		if err != nil {
			return err
		}
	}
}

// carryOut writes a pass and publishes it. That makes nothing durable until the next commit.
func (t *Tables) carryOut(p pass) error {
	replaced, err := t.writeCopies(p.saves)
	if err != nil {
		return err
	}
	err = shareOut(rewriters, len(p.rewrites), func(w, i int) error { return t.writers[w].rewrite(t, &p.rewrites[i]) })
	if err != nil {
		return err
	}
	e := t.install(p)
	for _, r := range p.rewrites {
		replaced = append(replaced, r.replaced()...)
	}
	u := &t.uncommitted
	u.written = true
	for _, a := range replaced {
		u.replaced = append(u.replaced, a.extents...)
		u.replacedBytes += a.bytes()
	}
	if u.replacedBytes >= t.passBytes(e) {
		return t.commit()
	}
	return nil
}

func (t *Tables) install(p pass) *edition {
	t.mu.Lock()
	defer t.mu.Unlock()
	// Copies come first, since a rewrite that leaves no section hands its late rows to a neighbour.
	next := t.withRewrites(withCopies(t.layout(), p), p)
	t.edition.Store(next)
	t.press()
	t.room.Broadcast()
	return next
}

// commit makes the published layout durable, and gives up the areas that it no longer has.
func (t *Tables) commit() error {
	e, now := t.snapshot()
	oldest := now
	unsaved := e.sections.unsaved()
	if len(unsaved) > 0 {
		oldest = unsaved[0].unsavedSince
	}
	c := catalog{secret: t.secret, nextArea: areaID(t.nextArea.Load()), sections: e.sections}
	c.marks = marks{oldest.checkpoint, max(t.durable.newest, now.checkpoint)}
	err := t.writeCatalog(&c)
	if err != nil {
		return err
	}
	t.file.space.retire(unusedExtents(t.uncommitted.replaced, e.sections))
	t.uncommitted = uncommitted{since: now.elapsed}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.durable = c.marks
	t.durableAt = oldest
	t.press()
	return nil
}

func (t *Tables) writeCatalog(c *catalog) error {
	if !t.uncommitted.written && c.marks == t.durable {
		return nil
	}
	if t.uncommitted.written {
		err := t.file.writing.Sync()
		if err != nil {
			return err
		}
	}
	return t.onDisk.replace(t.folder, c.encode())
}

// unusedExtents leaves out those that a replaced copy shares with one that remains.
func unusedExtents(replaced []extent, sections layout) []extent {
	unused := map[extent]bool{}
	for _, e := range replaced {
		unused[e] = true
	}
	for _, s := range sections {
		for _, a := range s.copies {
			for _, e := range a.extents {
				delete(unused, e)
			}
		}
	}
	return slices.Collect(maps.Keys(unused))
}
