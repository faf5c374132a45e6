package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file brings back directories. One that a run has yet to finish has a mark as its atime, which the write that
// finishes it replaces. So a later run knows which are its own, and changes no other.

var errNotHers = fmt.Errorf("%w: it was another user's directory, so root must bring it back; or use --to", meta.NotPermitted)

// restoredDirectory is a directory of the copy. One that is only on the way is made once something needs it.
type restoredDirectory struct {
	destination
	parent  *restoredDirectory
	placing *placing
	// unfinished is the generation whose attributes it is to get, or nil. It is set by the time that the directory is ready.
	unfinished *generation
	// unlock lets its owner make names in it, if it is read-only.
	unlock     func() error
	isUnlocked bool

	// These belong to the walk.
	isBegun bool
	// hasNamed says that a path beneath it has been passed over.
	hasNamed bool
	// postponed starts the files that had partial names, which the others may need first.
	postponed []func()
}

// readyDirectory is one that the run leaves as it is.
func readyDirectory(attr *meta.Attr) *restoredDirectory {
	d := &restoredDirectory{destination: destination{ready: make(chan struct{}), attr: attr}, isBegun: true, unlock: func() error { return nil }}
	close(d.ready)
	return d
}

// place has an entry of its own, since the walk's is a directory if any that had the name was.
func (d *restoredDirectory) place(e *walk.Entry, name string, attr *meta.Attr) *placing {
	return &placing{Entry: &walk.Entry{Parent: e.Parent, Name: e.Name, Depth: e.Depth, Attr: *attr, Note: e.Note}, in: &d.destination, name: name}
}

func mark(purpose string, inode uint64) int64 {
	sum := sha256.Sum256(fmt.Append(nil, purpose, inode))
	return int64(binary.BigEndian.Uint64(sum[:]) >> 8)
}

func copyMark(original *generation) int64 { return mark("copy of ", original.attr.Inode) }

func unlockedMark(dir *meta.Attr) int64 { return mark("unlocked ", dir.Inode) }

// originalOf returns the generation of which a directory is an unfinished copy, or nil.
func (u *undeleter) originalOf(dir *meta.Attr, among []*generation) *generation {
	if dir.Mode&^unix.S_ISGID != unfinishedDirectory {
		return nil
	}
	for _, g := range among {
		if dir.Atime == copyMark(g) && (dir.UID == u.user.UID || dir.UID == g.attr.UID) {
			return g
		}
	}
	return nil
}

// plan gives a directory its place in the copy. What an earlier run has left undone of it will be done.
func (u *undeleter) plan(e *walk.Entry, in *restoredDirectory, name string) *restoredDirectory {
	p := pastOf(e)
	d := &restoredDirectory{destination: destination{ready: make(chan struct{})}, parent: in, placing: in.place(e, name, &e.Attr)}
	d.unlock = sync.OnceValue(func() error { return u.unlock(d) })
	p.target = d
	if u.staysInPlace(d) && (p.model.original != nil || p.live.Atime == unlockedMark(p.live)) {
		u.begin(d)
	}
	return d
}

// isAtOwnPath reports whether a directory is where its original was. Those above the top always are.
func (u *undeleter) isAtOwnPath(d *restoredDirectory) bool {
	return u.inPlace || d.placing.Depth < u.topDepth
}

// staysInPlace reports whether a directory of the copy is the live one that was listed.
func (u *undeleter) staysInPlace(d *restoredDirectory) bool {
	model := pastOf(d.placing.Entry).model
	return u.isAtOwnPath(d) && model != nil && model.record == nil
}

// wantsForItself reports whether a directory comes back even if nothing does in it. A user is shown others' only to pass through.
func (u *undeleter) wantsForItself(e *walk.Entry) bool {
	model := pastOf(e).model
	if model == nil || model.record == nil {
		return false
	}
	return u.isRoot || e.Parent == nil || model.attr.UID == u.user.UID || model.record.UID == u.user.UID
}

// begin has a directory made, after those above it.
func (u *undeleter) begin(d *restoredDirectory) {
	if d.isBegun {
		return
	}
	d.isBegun = true
	u.begin(d.parent)
	u.startPatiently(d.placing, func() error { return u.restoreDirectory(d) }, func() { close(d.ready) })
}

// end has a directory finished, once all that has been started in it has ended.
func (u *undeleter) end(d *restoredDirectory) {
	for _, start := range d.postponed {
		d.wait()
		start()
	}
	if d.isBegun {
		u.startPatiently(d.placing, func() error {
			d.wait()
			return u.finishDirectory(d)
		}, d.wait)
	}
}

func (u *undeleter) restoreDirectory(d *restoredDirectory) (err error) {
	p := pastOf(d.placing.Entry)
	found := p.live
	if !u.staysInPlace(d) {
		found, err = u.makeOrFind(d, p.model.finished())
	}
	if err != nil {
		return err
	}
	d.unfinished, d.inVault = u.originalOf(found, append([]*generation{p.model.finished()}, p.beneath...)), d.parent.inVault
	if !d.isNew {
		d.inVault, err = u.isVault(u.ctx, found)
	}
	if err == nil {
		d.attr = found
	}
	return err
}

// makeOrFind returns no directory that a stranger has put in the place, and none that shows more than the model did.
func (u *undeleter) makeOrFind(d *restoredDirectory, model *generation) (found *meta.Attr, err error) {
	e, isAtOwnPath := d.placing, u.isAtOwnPath(d)
	if isAtOwnPath && !u.owns(model.attr) {
		return nil, errNotHers
	}
	e.Attr = u.wanted(e, model.attr)
	isNamed := !isAtOwnPath && e.Parent == nil
	lookUp := func() (*meta.Attr, error) {
		if isNamed {
			return u.followTop(e)
		}
		return u.past.statIn(u.ctx, e.in.attr, e.name, e.Weight())
	}
	if !e.in.isNew {
		found, err = lookUp()
	}
	if found != nil && !isDirectory(found) && isAtOwnPath && u.mayReplace(e, found) {
		found, err = nil, u.clearAway(e, d.parent, meta.OpUnlink, found)
	}
	if err == nil && found == nil {
		found, err = u.makeMarked(d, model)
		d.isNew = err == nil
	}
	if errors.Is(err, meta.Exists) {
		found, err = lookUp()
	}
	switch {
	case err != nil:
		return nil, err
	case !isDirectory(found):
		return nil, errTargetTaken
	case u.originalOf(found, []*generation{model}) != nil:
	case letsInMore(found, &e.Attr, seeing, u.user.UID):
		return nil, fmt.Errorf("%w, and is open to somebody whom it kept out", errTargetTaken)
	case !isNamed && found.UID != e.Attr.UID && (isAtOwnPath || found.UID != u.user.UID):
		return nil, errTargetTaken
	}
	return found, nil
}

// clearAway removes what was found under a name, for an entry of another kind, which no rename can put in its place.
func (u *undeleter) clearAway(e *placing, in *restoredDirectory, op meta.Op, found *meta.Attr) error {
	err := in.unlock()
	if err != nil {
		return err
	}
	remove := e.request(op, e.name)
	remove.IfInode = found.Inode
	_, err = u.bulk.Do(u.ctx, remove)
	if errors.Is(err, meta.VersionMismatch) {
		return errOvertaken
	}
	return unlessGone(err)
}

// makeMarked sends both writes in one frame, so that a killed run leaves no directory without its mark.
func (u *undeleter) makeMarked(d *restoredDirectory, model *generation) (*meta.Attr, error) {
	err := d.parent.unlock()
	if err != nil {
		return nil, err
	}
	e := d.placing
	mkdir, set := e.request(meta.OpMkdir, e.name), e.request(meta.OpSetAttr, e.name)
	mkdir.Mode = unfinishedDirectory
	set.Set, set.Atime = meta.SetAtime, copyMark(model)
	var outcomes []client.Outcome
	switch {
	case e.in.attr.Inode != meta.Root:
		outcomes = u.bulk.DoTogether(u.ctx, mkdir, set)
	case model.attr.Inode == lostAndFoundInode:
		outcomes = u.bulk.MakeVolumeTogether(u.ctx, 0, mkdir, set)
	default:
		outcomes = u.bulk.MakeVolumeTogether(u.ctx, meta.CellOf(model.attr.Inode), mkdir, set)
	}
	made, marked := outcomes[0], outcomes[1]
	switch {
	case made.Err != nil:
		return nil, made.Err
	case marked.Err == nil && marked.Reply.Attr.Inode == made.Reply.Attr.Inode:
		return &marked.Reply.Attr, nil
	}
	set.At, set.Path = made.Reply.Attr.Inode, ""
	return u.apply(context.WithoutCancel(u.ctx), nil, []*meta.Request{set})
}

func (u *undeleter) unlock(d *restoredDirectory) error {
	if u.isRoot || !u.owns(d.attr) || d.attr.Mode&unix.S_IWUSR != 0 {
		return nil
	}
	d.isUnlocked = true
	return u.changeDirectory(d, func(now *meta.Attr) *meta.Request {
		if now.Mode&unix.S_IWUSR != 0 {
			return nil
		}
		return &meta.Request{Mode: now.Mode | unix.S_IWUSR, Atime: unlockedMark(now)}
	})
}

// lock undoes unlock, also for a run that was killed. The atime that such a one has replaced is lost.
func (u *undeleter) lock(d *restoredDirectory) error {
	return u.changeDirectory(d, func(now *meta.Attr) *meta.Request {
		switch {
		case now.Atime != unlockedMark(now):
			return nil
		case d.attr.Atime == now.Atime:
			return &meta.Request{Mode: now.Mode &^ unix.S_IWUSR, Atime: now.Mtime}
		}
		return &meta.Request{Mode: now.Mode &^ unix.S_IWUSR, Atime: d.attr.Atime}
	})
}

// changeDirectory sets the mode and atime that follow from the present ones, so that it undoes nobody's chmod.
func (u *undeleter) changeDirectory(d *restoredDirectory, decide func(now *meta.Attr) *meta.Request) error {
	return u.untilUndisturbed(func(int) error {
		now, err := u.change(&meta.Request{Op: meta.OpStat, At: d.attr.Inode})
		if err != nil {
			return err
		}
		set := decide(now)
		if set != nil {
			set.Op, set.At, set.IfVersion, set.Set = meta.OpSetAttr, now.Inode, now.Version, meta.SetMode|meta.SetAtime
			_, err = u.change(set)
		}
		return err
	})
}

func (u *undeleter) finishDirectory(d *restoredDirectory) error {
	switch {
	case d.attr == nil || !u.owns(d.attr):
		return nil
	case d.isUnlocked || d.attr.Atime == unlockedMark(d.attr):
		return u.lock(d)
	case d.unfinished == nil:
		return nil
	}
	e := d.placing
	var xattrs []meta.Xattr
	var err error
	if original := d.unfinished; original.record != nil {
		xattrs, err = u.xattrsOf(original.record)
	} else if original.attr.Inode != meta.Root {
		xattrs, err = u.withXattrsOf(e, original.attr, nil)
	}
	if client.IsOutage(err) {
		return err
	}
	x, unfinished := u.exposureOfDirectory(d.unfinished)
	if unfinished != nil {
		return unfinished
	}
	e.Attr = x.narrow(u.wanted(e, d.unfinished.attr))
	unfinished = u.update(e, d.attr, xattrs, true)
	if unfinished == nil {
		u.tellExposure(e.Entry, d.unfinished.attr, x)
	}
	if unfinished == nil && e.Depth >= u.topDepth {
		u.o.Add(0)
		u.directories.Add(1)
	}
	return cmp.Or(unfinished, err)
}
