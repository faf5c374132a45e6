package walk

import (
	"slices"

	"ledgerline/meta"
)

// This file is about an entry that makes way for another, as in "mv report report.old; mv draft report".
// Both are in the tree all the time, and a walk may meet both at one path.

// wholly is a version before all others, so that a directory which has it is listed again in full.
const wholly = 1

// visit is an inode at a path.
type visit struct{ inode, path uint64 }

// rivals is what a walk knows of such entries.
type rivals struct {
	// movedTo has the inodes that have been met and then seen at another path, each with its directory there.
	movedTo map[uint64]uint64
	// successors are the Replaced entries that have been visited.
	successors []*Entry
	// undone has the visits that they have made void. hasUndone says that such an inode waits to be visited again.
	undone    map[visit]bool
	hasUndone bool
}

func (r *wholeRun) noteSuccessor(e *Entry) {
	if r.Displaced != nil {
		r.successors = append(r.successors, e)
	}
	if !r.Overwrites || e.IsDir() {
		return
	}
	r.undone[visit{e.former, e.pathHash}] = true
	if !r.isNewlyMade(e.former) {
		r.strays = strays{} // it was passed over as met
	}
	if dir := r.movedTo[e.former]; dir != 0 {
		r.versions[dir], r.hasUndone = wholly, true
	}
}

// noteRemade is for a directory that was removed and made again, which cannot be laid over the copy of its forerunner, and need not be.
// One that has taken a name during the walk, and not by a rename, was made then. So was every later inode.
func (r *wholeRun) noteRemade(arrivals []*Entry) error {
	remade := map[uint64]bool{}
	for _, e := range arrivals {
		if e.IsDir() && e.Return == Replaced && !r.isNewlyMade(e.Attr.Inode) {
			remade[e.Attr.Inode] = true
		}
	}
	if len(remade) == 0 {
		return nil
	}
	end, err := r.follower.catchUp(r.ctx)
	if err != nil || r.follower.lacking() != nil {
		return r.top.About(err)
	}
	err = r.follower.each(0, end, func(a meta.Arrival) error {
		delete(remade, a.Inode)
		return nil
	})
	for inode := range remade {
		r.noteNew(inode)
	}
	return r.top.About(err)
}

// hasDisplaced reports whether what was met at a Replaced entry's path has moved elsewhere in the tree, by itself or with a directory.
func (r *wholeRun) hasDisplaced(e *Entry) bool {
	return e.Return == Replaced && (r.movedTo[e.former] != 0 || r.hasDisplaced(e.Parent))
}

// locateFormers adds to movedTo the forerunners that are still in the tree, though no listing has shown them there.
func (r *wholeRun) locateFormers() error {
	var formers, dirs []uint64
	for _, e := range r.successors {
		formers = append(formers, e.former)
	}
	attrs, err := r.statAll(formers)
	if err != nil {
		return err
	}
	attrs = slices.DeleteFunc(attrs, func(a *meta.Attr) bool { return a == nil || a.Nlink == 0 })
	for _, a := range attrs {
		dirs = append(dirs, a.Parent)
	}
	above, err := r.climb(dirs)
	if err != nil {
		return err
	}
	for _, a := range attrs {
		if above.sideOf(a.Parent) != outside {
			r.movedTo[a.Inode] = a.Parent
		}
	}
	return nil
}

func (r *wholeRun) tellOfDisplaced() error {
	err := r.locateFormers()
	if err != nil {
		return r.top.About(err)
	}
	r.noteSinces()
	for _, e := range r.successors {
		hasDisplaced := r.hasDisplaced(e)
		if !hasDisplaced && (e.wasMet || r.isNewlyMade(e.Attr.Inode)) {
			continue
		}
		e.SeemsSaved = !hasDisplaced && r.drafts.seemsNew(&e.Attr)
		err := r.Displaced(e)
		if err != nil {
			return err
		}
	}
	return nil
}
