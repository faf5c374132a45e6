package archive

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/internal/core/locator"
	"ledgerline/meta"
)

// This file brings back everything but directories.

var (
	errUnreadable = fmt.Errorf("%w: only somebody who could read it can bring it back", meta.AccessDenied)
	errNowOpen    = fmt.Errorf("%w: it is now open to somebody whom its former contents were closed to; bring those back with --to", meta.AccessDenied)
	errWithheld   = fmt.Errorf("%w: the audit log records who opens a file, and these contents can be opened no more, so an administrator must bring them back", meta.NotPermitted)
	// errPartInPlace says that a write by name cannot make a part.
	errPartInPlace = fmt.Errorf("%w: it was only a part of a deposit then, so its owner must bring it back; or use --to", meta.NotPermitted)
	errLostInTrash = errors.New("its contents are damaged or missing in the store; `ledgerline verify DIRECTORY --repair-from COPY` mends the trash too")
	errSplit       = errors.New("it is back as a file of its own, since it could not be linked to its other names")
)

// startEntry has the further names of a file wait for its first, so that two runs at once make no two copies.
func (u *undeleter) startEntry(e *placing, in *restoredDirectory, own *trashed) {
	ended := make(chan struct{})
	first := ended
	if b := u.inodes.files[own.Attr.Inode]; b != nil {
		b.firstEnded = cmp.Or(b.firstEnded, ended)
		first = b.firstEnded
	}
	u.startPatiently(e, func() error {
		if first != ended {
			<-first
		}
		return u.restoreEntry(e, in, own)
	}, func() {
		u.o.Add(0)
		close(ended)
	})
}

// restoreEntry makes a name what its record's inode was.
func (u *undeleter) restoreEntry(e *placing, in *restoredDirectory, own *trashed) error {
	live := pastOf(e.Entry).live
	t, doubt, err := u.stateOf(own, e.Entry)
	switch {
	case err != nil:
		return err
	case doubt == errUnrecorded && (t.isMadeUp || u.inPlace && live != nil):
		return doubt // what is there may be the better one
	case t.Attr.Digest == meta.HiddenDigest:
		return errUnreadable
	case t.Attr.Locator == meta.WithheldLocator:
		t, err = u.located(t)
	}
	if err != nil {
		return err
	}
	r := &restoring{undeleter: u, e: e, in: in, state: t}
	r.exposure, err = u.exposureOf(own, t)
	if err != nil {
		return err
	}
	isPart, err := u.isPart(t, e.Entry)
	if err != nil {
		return err
	}
	if isPart {
		doubt = aboutPart(e.in.inVault)
	}
	e.Attr = r.exposure.narrow(u.wanted(e, &t.Attr))
	e.staysPart = isPart && e.in.inVault
	if b := u.inodes.files[t.Attr.Inode]; b != nil && b.isShared {
		r.shared = b
	}
	return cmp.Or(u.untilUndisturbed(r.try), doubt)
}

// located opens the file of a record whose locator is withheld. That works only if it lives on, with the same contents.
func (u *undeleter) located(t *trashed) (*trashed, error) {
	file, err := u.bulk.Client().OpenToRead(u.ctx, &t.Attr, "")
	switch {
	case errors.Is(err, meta.NotFound), errors.Is(err, meta.AccessDenied), errors.Is(err, client.ErrReplaced):
		return nil, errWithheld
	case err != nil:
		return nil, err
	case file.Digest == meta.Digest{}: // nothing shows that they are the same
		return nil, errWithheld
	}
	record := *t.Trashed
	record.Attr = *file
	return &trashed{Trashed: &record, in: t.in, isMadeUp: t.isMadeUp}, nil
}

// wasListed reports whether a file is as it was when a record was chosen for its name. Anything later is somebody's new work.
func (u *undeleter) wasListed(e *placing, found *meta.Attr) bool {
	live := pastOf(e.Entry).live
	if !u.inPlace || live == nil || live.Inode != found.Inode {
		return !u.inPlace
	}
	// The run itself may have undone its overwrite meanwhile, by another name.
	b := u.inodes.files[found.Inode]
	isUndone := b != nil && slices.ContainsFunc([]*trashed{b.first, b.firstInPlace}, func(t *trashed) bool { return t != nil && hasSameContents(&t.Attr, found) })
	return isUndone || hasSameContents(live, found)
}

// xattrsOf leaves out those that the caller may not set.
func (u *undeleter) xattrsOf(t *trashed) ([]meta.Xattr, error) {
	xattrs, err := u.bulk.TrashXattrs(u.ctx, t.in.query, t.Trashed)
	if errors.Is(err, meta.AccessDenied) {
		err = fmt.Errorf("%w: its large extended attributes may be a later owner's, so an administrator must bring it back", err)
	}
	return slices.DeleteFunc(slices.Clone(xattrs), func(x meta.Xattr) bool { return meta.IsPrivilegedXattr(x.Name) && !u.isRoot }), err
}

// restoring is one name on its way back. The entry has the attributes that it is to get.
type restoring struct {
	*undeleter
	e     *placing
	in    *restoredDirectory
	state *trashed
	// exposure has narrowed those attributes, if that is called for.
	exposure exposure
	// shared is nil unless other names may come back as links to the same file.
	shared *biography
}

func (r *restoring) try(looks int) (err error) {
	e := r.e
	var found *meta.Attr
	if looks > 0 {
		_, err = r.change(&meta.Request{Op: meta.OpStat, At: e.in.attr.Inode, Flags: e.Weight()})
	}
	if errors.Is(err, meta.NotFound) {
		return errDirectoryGone
	}
	if !e.in.isNew || looks > 0 {
		found, err = r.past.statIn(r.ctx, e.in.attr, e.name, e.Weight())
	}
	switch {
	case found == nil:
	case !r.inPlace && e.Parent == nil && r.leadsToDirectory(e, found):
		return errNeedsOwnPath
	case isDirectory(found) && r.inPlace && r.mayReplace(e, found):
		found, err = nil, r.clearAway(e, r.in, meta.OpRmdir, found)
	case isDirectory(found):
		return errTargetTaken
	case found.Inode == r.state.Attr.Inode:
		err = r.rewrite(found)
		// A new file will do instead, unless that would take it from its owner, or from its other names.
		hasAllNames := found.Nlink == 1 || r.shared != nil && found.Nlink <= uint64(len(r.shared.liveIn))
		if err != errNowOpen && err != errPartInPlace || !r.owns(found) || !hasAllNames {
			return err
		}
		err = nil
	}
	if err != nil {
		return err
	}
	if r.shared != nil && !e.in.inVault {
		return r.linkOrMake(found)
	}
	_, err = r.keepOrMake(found)
	return err
}

// checkClosed fails with errNowOpen if a file must not get its former contents. A narrower mode would not shut out whoever has it open.
func (r *restoring) checkClosed(file *meta.Attr) (x exposure, err error) {
	former := r.state.Attr
	former.Mode |= former.Mode >> 2 & passing // running a file shows no more than reading it
	if letsInMore(file, &former, anyRight, r.user.UID) || file.Mode&^former.Mode&(unix.S_ISUID|unix.S_ISGID) != 0 {
		return exposed, errNowOpen
	}
	if file.Mode&anyRight == 0 {
		return unexposed, nil
	}
	x = r.exposure
	if file.Nlink > 1 {
		x, err = r.exposureOfLinks(file, r.state)
	}
	if err == nil && x == exposed {
		err = errNowOpen
	}
	return x, err
}

// holdsIt reports whether a file has the wanted contents. One that may be replaced must have them in the store too.
func (r *restoring) holdsIt(found *meta.Attr) bool {
	if found == nil || !hasSameContents(found, &r.e.Attr) || isLeftEmpty(found) {
		return false
	}
	if !isBlob(r.e.Attr.Locator) || !r.mayReplace(r.e, found) {
		return true
	}
	// If the store is at fault, bringing the record back says so.
	return r.openStore() == nil && isIntact(r.Store.Check(r.ctx, found, nil))
}

// isCopy reports whether a file is all that a new one for an entry would be.
func (r *restoring) isCopy(e *placing, found *meta.Attr) (bool, error) {
	if !hasSameContents(found, &e.Attr) || found.Inode == r.state.Attr.Inode || found.Atime != e.Attr.Atime || !r.owns(found) {
		return false, nil
	}
	isUnfinished, err := r.isUnfinished(found)
	if err != nil || isUnfinished {
		return false, err
	}
	xattrs, err := r.xattrsOf(r.state)
	if err != nil {
		return false, err
	}
	writes, err := r.lacking(e, found, xattrs)
	return err == nil && len(writes) == 0 && int(found.Xattrs) == len(xattrs), unlessGone(err)
}

// isUnfinished reports whether a file is a part, although the record's was whole.
func (r *restoring) isUnfinished(found *meta.Attr) (bool, error) {
	if !r.e.in.inVault || r.e.staysPart {
		return false, nil
	}
	return IsPart(r.ctx, r.bulk, r.e.entryOf(found))
}

// isWiderCopy reports whether a file is a copy with the former mode, which it got before the opening or has been given since.
func (r *restoring) isWiderCopy(found *meta.Attr) (bool, error) {
	if r.exposure != exposed {
		return false, nil
	}
	return r.isCopy(r.in.place(r.e.Entry, r.e.name, new(r.wanted(r.e, &r.state.Attr))), found)
}

// keepOrMake returns the file that has the name in the end, if further names may be linked to that.
func (r *restoring) keepOrMake(found *meta.Attr) (*meta.Attr, error) {
	mayReplace := r.mayReplace(r.e, found)
	if r.holdsIt(found) {
		isCopy, err := r.isCopy(r.e, found)
		if err != nil {
			return nil, err
		}
		if isCopy {
			r.unchanged.Add(1)
			return found, nil
		}
		isCopy, err = r.isWiderCopy(found)
		if isCopy {
			r.unchanged.Add(1)
		}
		if err != nil || isCopy {
			return nil, err
		}
	}
	if !mayReplace {
		return nil, errTargetTaken
	}
	return r.make(found)
}

// make gives an entry of any kind all its attributes before it gives it its name.
func (r *restoring) make(replaced *meta.Attr) (*meta.Attr, error) {
	xattrs, err := r.xattrsOf(r.state)
	if err == nil {
		err = r.in.unlock()
	}
	if err != nil {
		return nil, err
	}
	var made *meta.Attr
	if r.e.Attr.Type == meta.TypeFile {
		made, err = r.depositWhole(&source{placing: r.e, opened: r.e.Attr, xattrs: xattrs, store: r.duplicate}, replaced)
	} else {
		made, err = r.makeOther(r.e, replaced, xattrs)
	}
	if err != nil {
		return nil, err
	}
	if made.Type == meta.TypeFile {
		r.count(made)
	}
	r.tellExposure(r.e.Entry, &r.state.Attr, r.exposure)
	return made, nil
}

func (r *restoring) count(file *meta.Attr) {
	r.copied.Add(1)
	r.bytes.Add(file.Size)
	r.o.AddBytes(file.Size)
}

// linkOrMake gives all the names of a file one copy, which may be an earlier run's.
func (r *restoring) linkOrMake(found *meta.Attr) error {
	other, err := r.findOrMakeCopy(found)
	if err != nil || other == nil {
		return err
	}
	if found != nil && (found.Inode == other.Inode || !r.mayReplace(r.e, found)) {
		_, err = r.keepOrMake(found)
		return err
	}
	err = r.in.unlock()
	if err == nil {
		err = r.link(r.e, &firstName{outcome: outcome{made: other}})
	}
	switch {
	case err == nil:
		r.tellExposure(r.e.Entry, &r.state.Attr, r.exposure)
	case errors.Is(err, errNoLink) || errors.Is(err, meta.NotFound):
		return r.forgetIfChanged(other)
	case errors.Is(err, meta.CrossVolume) || errors.Is(err, meta.TooManyLinks) || errors.Is(err, meta.Retained):
		_, failure := r.keepOrMake(found)
		return cmp.Or(failure, fmt.Errorf("%w: %v", errSplit, err))
	}
	return err
}

// findOrMakeCopy returns nil if there was no copy, and this name has become the first.
func (r *restoring) findOrMakeCopy(found *meta.Attr) (*meta.Attr, error) {
	b := r.shared
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, successor := range b.successors {
		if b.copies[r.state.Version] != nil {
			break
		}
		isCopy, err := r.isCopy(r.e, successor)
		if err != nil {
			return nil, err
		}
		if isCopy {
			b.copies[r.state.Version] = successor
		}
	}
	if known := b.copies[r.state.Version]; known != nil {
		return known, nil
	}
	made, err := r.keepOrMake(found)
	b.copies[r.state.Version] = detached(made)
	return nil, err
}

// forgetIfChanged is for a copy to which a link has failed. It has the name looked at again.
func (r *restoring) forgetIfChanged(other *meta.Attr) error {
	now, err := r.change(&meta.Request{Op: meta.OpStat, At: other.Inode})
	if unlessGone(err) != nil {
		return err
	}
	b := r.shared
	b.mu.Lock()
	defer b.mu.Unlock()
	if !isUnchanged(other, now) && b.copies[r.state.Version] == other {
		delete(b.copies, r.state.Version)
		delete(b.successors, other.Inode)
	}
	return errOvertaken
}

// rewrite undoes the overwriting of a file that still has the name. That keeps its links, owner and mode.
func (r *restoring) rewrite(file *meta.Attr) (err error) {
	e := r.e
	if file.Nlink > 1 {
		turn := &r.turns[file.Inode%uint64(len(r.turns))]
		turn.Lock()
		defer turn.Unlock()
		file, err = r.change(e.request(meta.OpStat, e.name))
	}
	x, isUnfinished := unexposed, false
	if err == nil {
		isUnfinished, err = r.isUnfinished(file)
	}
	switch {
	case err != nil:
		return err
	case file.Inode != r.state.Attr.Inode:
		return errOvertaken
	case !isUnfinished && r.holdsIt(file) && (file.Mtime == e.Attr.Mtime || file.Type != meta.TypeFile || !r.owns(file) || isLocked(file)):
		r.unchanged.Add(1)
		return nil
	case !r.mayReplace(e, file):
		return errTargetTaken
	case e.staysPart:
		return errPartInPlace
	case !hasSameContents(file, &e.Attr):
		x, err = r.checkClosed(file)
	}
	if err != nil {
		return err
	}
	content, err := r.duplicate(file)
	if err != nil {
		return err
	}
	save := e.request(meta.OpSetAttr, e.name)
	save.IfInode, save.IfVersion = file.Inode, file.Version
	save.Set, save.Mtime = meta.SetContent|meta.SetMtime, e.Attr.Mtime
	save.Size, save.Digest, save.Value = content.Size, content.Digest, content.Locator
	file, err = r.save(content, func() (*meta.Attr, error) { return r.change(save) })
	if err == nil {
		r.count(file)
		r.tellExposure(e.Entry, &r.state.Attr, x)
	}
	return err
}

// duplicate passes on a locator that is not the store's as it is.
func (r *restoring) duplicate(file *meta.Attr) (client.Content, error) {
	former := &r.state.Attr
	if !isBlob(former.Locator) {
		return client.Content{Size: former.Size, Digest: former.Digest, Locator: former.Locator}, nil
	}
	err := r.openStore()
	if err != nil {
		return client.Content{}, err
	}
	if former.Size >= largeBytes {
		r.large <- struct{}{}
		defer func() { <-r.large }()
	}
	content, err := r.Store.Duplicate(r.ctx, file, former)
	if isLost(err) {
		err = fmt.Errorf("%w: %w", errLostInTrash, err)
	}
	return content, err
}

func isBlob(text string) bool {
	_, is := locator.Parse(text)
	return is
}
