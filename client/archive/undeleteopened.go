package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"ledgerline/client/walk"
	"ledgerline/meta"
)

// A directory may have been all that kept a file private, and nothing records its earlier modes or places. A cell knows only when
// it was last opened: when its mode widened, or its owner, group or parent changed. This file finds what that may expose.
// See journal/undelete-and-opened-directories.md.

var (
	errNarrowed    = errors.New("it is back for its owner alone, since a directory above it has been opened, given away or moved meanwhile")
	errTargetShows = errors.New("a directory above it has been opened, given away or moved meanwhile, and no mode can hide a symlink's target")
	errNameShows   = fmt.Errorf("%w: a directory above it has been opened, given away or moved meanwhile, and would show its name or target to more users; "+
		"bring it back with --to, or close the directory for the run", meta.AccessDenied)
	errOpeningUnknown = errors.New("some of this went to the trash before the cell followed rules 8, and is back with its modes; " +
		"if a directory above it has been opened or moved since, check who can read it now")
)

// exposure says whether more users may reach something in its directory now than could when it was there. A higher one is worse.
type exposure int

const (
	unexposed exposure = iota
	// unknowable is for a time before the cell's switch to rules 8, since which a directory has changed in some way.
	unknowable
	exposed
)

// openedSince judges the way of a directory by the time of a record. One round may hold both an opening and a removal, in either order.
func (u *undeleter) openedSince(g *generation, t *trashed) (exposure, error) {
	if t.isMadeUp {
		return unexposed, nil
	}
	facts, err := u.factsOf(meta.CellOf(t.Attr.Inode))
	if err != nil {
		return 0, err
	}
	way, err := u.wayOf(g)
	isKnown := facts.history.Switched <= t.Time
	switch {
	case err != nil:
		return 0, err
	case facts.history.Opened >= t.Time:
		return exposed, nil
	case slices.ContainsFunc(way, func(p passage) bool { return p == lostWay || p.opened >= t.Time }):
		return exposed, nil
	case !isKnown && slices.ContainsFunc(way, func(p passage) bool { return p.attr.Ctime > t.Time }):
		return unknowable, nil
	}
	return unexposed, nil
}

// shutsIn reports whether a directory's way lets nobody pass but root and one user. An unfinished one is about to be opened.
func (u *undeleter) shutsIn(g *generation, uid uint32) (bool, error) {
	way, err := u.wayOf(g)
	return slices.ContainsFunc(way, func(p passage) bool {
		isFinished := p != lostWay && p.attr.Mode&^unix.S_ISGID != unfinishedDirectory
		return isFinished && p.attr.Mode&passing == 0 && (p.attr.UID == 0 || p.attr.UID == uid)
	}), err
}

// isKeptPrivate reports whether what comes back from a record, in a directory or in its copy, is for its owner alone anyway.
func (u *undeleter) isKeptPrivate(t *trashed, in *generation) (bool, error) {
	owner := u.ownerFor(t)
	if t.Attr.Mode&anyRight == 0 {
		return true, nil
	}
	isShut, err := u.shutsIn(in, owner)
	if err != nil || isShut || u.copyIn == nil {
		return isShut, err
	}
	return u.shutsIn(u.copyIn, owner)
}

// ownerFor returns who owns what comes back from a record.
func (u *undeleter) ownerFor(t *trashed) uint32 {
	if u.isRoot {
		return t.Attr.UID
	}
	return u.user.UID
}

// showsName reports whether a record's name, or a symlink's target, may be shown to somebody new if it came back in place.
// No mode of its own hides those. The name of the top is the caller's own choice.
func (u *undeleter) showsName(e *walk.Entry, t *trashed) (bool, error) {
	p, rights := pastOf(e), uint32(seeing&^passing)
	switch isLink := t.Attr.Type == meta.TypeSymlink; {
	case isLink && (p.live == nil || !hasSameContents(p.live, &t.Attr)):
		rights = seeing
	case p.live != nil || e.Parent == nil:
		return false, nil
	}
	x, err := u.openedSince(t.in, t)
	dir := cmp.Or(e.Parent, p.above)
	if err != nil || x != exposed || pastOf(dir).model == nil {
		return false, err
	}
	into, owner := pastOf(dir).model.finished(), u.ownerFor(t)
	isShut, err := u.shutsIn(into, owner)
	if err != nil || isShut || into.attr.Mode&rights == 0 && (into.attr.UID == 0 || into.attr.UID == owner) {
		return false, err
	}
	for ; dir != nil && pastOf(dir).model != nil; dir = cmp.Or(dir.Parent, pastOf(dir).above) {
		x, err = u.exposureOfDirectory(pastOf(dir).model.finished())
		if err != nil || x == exposed {
			return false, err // that one comes back for its owner alone
		}
	}
	return true, nil
}

// hideName keeps a name that would show from coming back in place. A copy elsewhere gets it, and has its top closed instead.
func (u *undeleter) hideName(e *walk.Entry) error {
	p := pastOf(e)
	t := p.file
	if p.model != nil {
		t = p.model.record
	}
	if t == nil {
		return nil
	}
	shows, err := u.showsName(e, t)
	switch {
	case !shows:
	case u.inPlace:
		p.file, p.model, p.passedOver = nil, p.liveGeneration(), errNameShows
	case e.Parent != nil:
		u.copiesHiddenNames.Store(true)
	}
	return err
}

// exposureIn judges putting a record's file into a directory. HadName says that it was there too at the record's time.
// Otherwise the directory where it was must vouch for it.
func (u *undeleter) exposureIn(place *generation, t *trashed, hadName bool) (least exposure, err error) {
	isPrivate, err := u.isKeptPrivate(t, place)
	if err != nil || isPrivate {
		return unexposed, err
	}
	least = exposed
	if hadName {
		least, err = u.openedSince(place, t)
	}
	if err != nil || least == unexposed {
		return least, err
	}
	isEasier, err := u.isEasierToReach(place, t.in)
	if err != nil || isEasier {
		return least, err
	}
	there, err := u.openedSince(t.in, t)
	return min(least, there), err
}

// exposureOfName judges giving a state of a file to the name of one of its records.
func (u *undeleter) exposureOfName(own, state *trashed) (exposure, error) {
	b := u.inodes.files[own.Attr.Inode]
	then, err := u.exposureIn(own.in, state, b == nil || b.isRecordedUpTo(state, &own.Attr))
	if err != nil || then == unexposed || !hasSameContents(&own.Attr, &state.Attr) || letsInMore(&state.Attr, &own.Attr, anyRight, u.user.UID) {
		return then, err
	}
	// The name has shown as much until its own record.
	later, err := u.openedSince(own.in, own)
	return min(then, later), err
}

// exposureOf is exposureOfName for all the names that come back as one file, which has one mode.
func (u *undeleter) exposureOf(own, state *trashed) (exposure, error) {
	worst, err := u.exposureOfName(own, state)
	b := u.inodes.files[own.Attr.Inode]
	if err != nil || b == nil || !b.isShared {
		return worst, err
	}
	others, err := b.exposures.get(state.Version, func() (worst exposure, err error) {
		for _, name := range b.names {
			gets, err := u.allowedFor(name, u.agreedFor(name, nil))
			if err == errWasPrivate || err == nil && gets.Version != state.Version {
				continue
			}
			if err != nil {
				return 0, err
			}
			one, err := u.exposureOfName(name, state)
			if err != nil {
				return 0, err
			}
			worst = max(worst, one)
		}
		return worst, nil
	})
	return max(worst, others), err
}

// exposureOfDirectory is for the names in it. What has those is judged by its own records.
func (u *undeleter) exposureOfDirectory(g *generation) (exposure, error) {
	if g.record == nil {
		return unexposed, nil
	}
	return u.exposureIn(g.in, g.record, true)
}

// exposureOfLinks judges giving a live file its former contents, by each of its names.
func (u *undeleter) exposureOfLinks(file *meta.Attr, t *trashed) (worst exposure, err error) {
	b := u.inodes.files[file.Inode]
	hadNames := b != nil && b.isRecordedUpTo(t, file)
	// If everybody could reach it, no name shows more.
	anywhere, err := u.exposureIn(liveDirectory(meta.Root), t, false)
	if err != nil || anywhere == unexposed {
		return anywhere, err
	}
	places, err := u.placesOf(file, t.in)
	if err != nil {
		return 0, err
	}
	if places == nil {
		return anywhere, nil
	}
	for _, place := range places {
		one, err := u.exposureIn(place, t, hadNames)
		if err != nil {
			return 0, err
		}
		worst = max(worst, one)
	}
	return worst, nil
}

// narrow takes from the attributes that an entry is to get what an exposure forbids.
func (x exposure) narrow(want meta.Attr) meta.Attr {
	if x == exposed && want.Type != meta.TypeSymlink {
		want.Mode = forOwnerAlone(want.Mode)
	}
	return want
}

// tellExposure follows the write that brings an entry back. It gives the former mode, so that it can be set again.
func (u *undeleter) tellExposure(e *walk.Entry, former *meta.Attr, x exposure) {
	switch {
	case x == unknowable:
		u.warnOfUnknownOpenings()
	case x == exposed && former.Type == meta.TypeSymlink:
		u.warn(e.About(errTargetShows))
	case x == exposed:
		u.warn(e.About(fmt.Errorf("%w; its mode was %04o", errNarrowed, former.Mode)))
	}
}
