package archive

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

var (
	// ErrChanged says that a local file was written to while it was being read.
	ErrChanged = errors.New("it changed while it was being read")

	errNeedsOwnPath = errors.New("the target names a directory, so add the file's name to its end")
	errOtherKind    = errors.New("its copy's name is taken, and only one of the two is a directory")
	// errNotComparable is for a locked copy whose digest the cell hides.
	errNotComparable = errors.New("you may not read its copy, so it cannot be compared")
	// errLongerThanSize is for the files of /proc, and of some network and FUSE file systems.
	errLongerThanSize = errors.New("it holds more than its size says; copy it to a disk first")
)

// putOne copies anything but a directory, and returns the copy.
func (p *putter) putOne(e *placing) (*meta.Attr, error) {
	found, err := p.lookUp(e)
	e.found = found
	switch {
	case err != nil:
		return nil, err
	case found != nil && e.Parent == nil && p.leadsToDirectory(e, found):
		return nil, errNeedsOwnPath
	case found != nil && found.Type == meta.TypeDirectory:
		return nil, errOtherKind
	case e.Attr.Type == meta.TypeFile:
		return p.putFile(e, found)
	}
	return p.putOther(e, found)
}

// putOther copies a symlink, a FIFO, a socket or a device.
func (p *putter) putOther(e *placing, found *meta.Attr) (_ *meta.Attr, err error) {
	if e.Parent == nil && (leadsToDescriptor(e.Name) || found != nil && found.Type == meta.TypeFile && leadsToStream(e.Name)) {
		return nil, errStream
	}
	if p.Manifest != nil {
		err = p.Manifest.checkOther(e.Entry)
	}
	if err != nil {
		return nil, err
	}
	xattrs, err := p.readOther(e)
	if err != nil {
		return nil, err
	}
	if found != nil && isAlike(found, &e.Attr) {
		kept, err := p.keepOther(e, found, xattrs)
		if kept != nil || err != nil {
			return kept, err
		}
	} else if !p.mayReplace(e, found) {
		return nil, p.replacing.refuse()
	}
	return p.makeOther(e, found, xattrs)
}

// keepOther is keep for such an entry. Only a rename can call one whole, so a part is made anew.
func (p *putter) keepOther(e *placing, found *meta.Attr, xattrs []meta.Xattr) (*meta.Attr, error) {
	if e.in.inVault {
		isPart, err := IsPart(p.ctx, p.bulk, e.entryOf(found))
		if err != nil || isPart {
			return nil, err
		}
	}
	return p.keep(e, found, xattrs)
}

// readOther returns the extended attributes of such an entry, if it is still the one that the walk met.
func (p *putter) readOther(e *placing) ([]meta.Xattr, error) {
	inode, err := openIn(e.in.local, e.localName, unix.O_PATH, 0)
	if err != nil {
		return nil, err
	}
	defer inode.Close()
	now, err := statOpen(inode)
	if err != nil || !isSameInode(&e.Attr, &now) || now.Type != e.Attr.Type {
		return nil, cmp.Or(err, ErrChanged)
	}
	return readXattrs(inode, &e.Attr, p.isRoot)
}

func (p *putter) makeOther(e *placing, replaced *meta.Attr, xattrs []meta.Xattr) (made *meta.Attr, err error) {
	e.saysWhole = e.in.inVault
	create := e.request(meta.OpMknod, "")
	create.Type, create.Mode, create.Device = e.Attr.Type, 0o600, e.Attr.Device
	if e.Attr.Type == meta.TypeSymlink {
		create = e.request(meta.OpSymlink, "")
		create.Value = e.Attr.Text
	}
	create.Flags |= e.asPart()
	if e.in.inVault && replaced == nil {
		made, err = p.makeAndName(e, create, xattrs)
	} else {
		made, err = p.makeWhole(e, create, &create.Path, replaced, func(made *meta.Attr) (*meta.Attr, error) {
			return p.apply(p.ctx, made, p.attributeWrites(e, made, xattrs))
		})
	}
	if err != nil {
		return nil, err
	}
	p.copied.Add(1)
	return made, nil
}

// leadsToDirectory follows a symlink that the user has named, as cp does, unless that is to be replaced by another.
func (p *putter) leadsToDirectory(e *placing, found *meta.Attr) bool {
	if found.Type != meta.TypeSymlink || e.Attr.Type == meta.TypeSymlink {
		return found.Type == meta.TypeDirectory
	}
	request := e.request(meta.OpStat, e.name)
	request.Flags |= meta.Follow
	target, err := p.change(request)
	return err == nil && target.Type == meta.TypeDirectory
}

// makeWhole sends a request that makes an entry under the name that it points to, has that finished, and names it.
func (p *putter) makeWhole(e *placing, request *meta.Request, name *string, replaced *meta.Attr, finish func(*meta.Attr) (*meta.Attr, error)) (*meta.Attr, error) {
	partial, err := p.makePartial(e, request, name)
	if err != nil {
		return nil, err
	}
	made, err := finish(&partial.Attr)
	if err == nil {
		err = p.name(e, made.Inode, replaced)
	}
	p.tidy(e, partial, err)
	return made, err
}

// putLink gives a further name to a file that has been copied. Where there can be no link it makes another copy,
// which is a failure except in a vault.
func (p *putter) putLink(e *placing, first *firstName) error {
	first.wait()
	err := errNoLink
	if p.mayLink(e, first) {
		err = p.link(e, first)
		if errors.Is(err, errNoLink) {
			err = p.linkOverTwin(*e, first)
		}
	}
	if err == nil || client.IsOutage(err) || errors.Is(err, errOvertaken) {
		return p.tell(e, first.made, err)
	}
	made, failure := p.putOne(e)
	if failure != nil || isUnchanged(first.made, made) { // another run may have made the link
		return p.tell(e, made, failure)
	}
	return p.tell(e, made, notLinked(err))
}

// linkOverTwin is for a name that was copied before it became a link. It fails with errNoLink if that has other contents.
func (p *putter) linkOverTwin(e placing, first *firstName) error {
	found, err := p.lookUp(&e)
	if err != nil || found == nil || found.Inode == first.made.Inode || !isAlike(found, first.made) {
		return cmp.Or(err, errNoLink)
	}
	if found.Digest != first.made.Digest { // a file of zeros may have none
		has, err := digestOf(p.ctx, found)
		wants, failure := digestOf(p.ctx, first.made)
		if err != nil || failure != nil || !bytes.Equal(has, wants) {
			return cmp.Or(err, failure, errNoLink)
		}
	}
	xattrs, err := p.withXattrsOf(&e, found, nil)
	if err == nil {
		err = checkHasAll(p.ctx, p.bulk, e.entryOf(first.made), xattrs)
	}
	if err != nil {
		return err
	}
	return p.linkOver(&e, first, found)
}

// mayLink demands of a local name that it leads, just now, to the very file that was read for the first.
func (p *putter) mayLink(e *placing, first *firstName) bool {
	if first.made == nil || e.in.inVault || p.Manifest != nil && !p.Manifest.agrees(first.entry, e.Entry) {
		return false
	}
	now, err := statIn(e.in.local, e.localName)
	return err == nil && isSameInode(&first.original, &now) && isUnchanged(&first.original, &now) && now.Ctime == first.original.Ctime
}

func (p *putter) link(e *placing, first *firstName) error {
	found, err := p.lookUp(e)
	switch {
	case err != nil:
		return err
	case isUnchanged(first.made, found):
		p.unchanged.Add(1)
		return nil
	case !p.mayReplace(e, found) && !isUnchanged(first.replaced, found), found != nil && found.Inode == first.made.Inode:
		return errNoLink
	}
	return p.linkOver(e, first, found)
}

func (p *putter) linkOver(e *placing, first *firstName, found *meta.Attr) error {
	link := &meta.Request{Op: meta.OpLink, At: first.made.Inode, ToAt: e.in.attr.Inode, Flags: e.Weight()}
	_, err := p.makeWhole(e, link, &link.ToPath, found, func(linked *meta.Attr) (*meta.Attr, error) {
		if !isUnchanged(first.made, linked) {
			return nil, errNoLink
		}
		return linked, nil
	})
	if err == nil {
		p.copied.Add(1)
	}
	return err
}

func (p *putter) putFile(e *placing, found *meta.Attr) (*meta.Attr, error) {
	if e.Attr.Size >= largeBytes {
		p.large <- struct{}{}
		defer func() { <-p.large }()
	}
	file, err := openIn(e.in.local, e.localName, unix.O_RDONLY, 0)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	s := &source{placing: e, file: file}
	s.store = func(made *meta.Attr) (client.Content, error) { return p.store(s, made) }
	s.opened, err = statOpen(file)
	if err == nil && s.opened.Type != meta.TypeFile {
		err = ErrChanged
	}
	if err == nil {
		s.xattrs, err = readXattrs(file, &s.opened, p.isRoot)
	}
	if err == nil && p.Manifest != nil {
		s.digest, err = p.Manifest.demand(p.ctx, e.Entry, file, s.opened.Size)
	}
	if err != nil {
		return nil, err
	}
	e.Attr = s.opened
	kept, err := p.examine(s, found)
	if kept != nil || err != nil {
		return kept, err
	}
	made, err := p.depositWhole(s, found)
	if s.onlyToSettle && errors.Is(err, meta.Retained) { // it was locked meanwhile
		return p.keepAndSeal(s, found)
	}
	if err == nil {
		p.copied.Add(1)
		p.bytes.Add(made.Size)
	}
	return made, err
}

// examine returns what was found if that does as the copy, and nil if a new file is to take its place.
func (p *putter) examine(s *source, found *meta.Attr) (kept *meta.Attr, err error) {
	if found == nil {
		return nil, nil
	}
	matches, err := p.matches(s, found)
	isStored := false
	if err == nil && matches {
		isStored, err = p.isStored(s, found)
	}
	why := "the archive has other contents under its name"
	switch {
	case err != nil:
	case isStored:
		kept, err = p.keepFile(s, found)
		why = "its copy has other attributes"
	case matches:
		why = "the store lacks its copy's contents, or they are damaged; `ledgerline verify --repair-from` can mend a locked file"
	}
	switch {
	case kept != nil || err != nil:
		return kept, err
	case isLocked(found) && found.Digest == meta.HiddenDigest && isAlike(found, &s.opened):
		return nil, fmt.Errorf("%w: %w", meta.Retained, errNotComparable)
	case isLocked(found):
		return nil, fmt.Errorf("%w: %s", meta.Retained, why)
	case matches:
		s.xattrs, err = p.withXattrsOf(s.placing, found, s.xattrs)
		return nil, err
	case p.mayReplace(s.placing, found):
	case p.mayFill(s.placing, found):
		s.fillsEmpty = true
	default:
		isBeginning, err := p.isBeginningOf(s, found)
		if err != nil || isBeginning {
			return nil, err
		}
		return nil, p.replacing.refuse()
	}
	return nil, nil
}

func (p *putter) depositWhole(s *source, replaced *meta.Attr) (*meta.Attr, error) {
	s.saysWhole = s.in.inVault
	made, err := p.deposit(s, replaced)
	if errors.Is(err, errParted) {
		return p.deposit(s, replaced)
	}
	return made, err
}

// source is a local file that is open, or a record of the trash.
type source struct {
	*placing
	file   *os.File
	opened meta.Attr
	xattrs []meta.Xattr
	// digest is the SHA-256 that a manifest demands, if any does.
	digest []byte
	// fillsEmpty says that the empty file which has its name is to get its contents.
	fillsEmpty bool
	// onlyToSettle says that the file which has its name would do, if a vault were sure to lock it.
	onlyToSettle bool
	// store makes its contents durable for a new file.
	store func(file *meta.Attr) (client.Content, error)
}

// matches reports whether a file has the contents that the cell has voted for.
func (p *putter) matches(s *source, found *meta.Attr) (bool, error) {
	if !isAlike(found, &s.opened) {
		return false, nil
	}
	if s.digest != nil {
		stored, err := digestOf(p.ctx, found)
		if err != nil || !bytes.Equal(stored, s.digest) {
			return false, err
		}
	}
	if p.TrustTimes && found.Mtime == s.opened.Mtime {
		return true, nil
	}
	same, err := hasContents(p.ctx, s.file, found)
	return same, cmp.Or(err, s.checkUnchanged())
}

// isStored reports whether the store can give a file's contents back. Whoever hears "unchanged" may discard the original.
func (p *putter) isStored(s *source, found *meta.Attr) (bool, error) {
	var err error
	if p.TrustTimes && s.Parent != nil && p.isThoughtSound() {
		err = p.Store.CheckPresent(p.ctx, found)
	} else {
		err = p.Store.Check(p.ctx, found, func(int) error { return p.ctx.Err() })
	}
	switch {
	case isIntact(err):
		return true, nil
	case errors.Is(err, blob.ErrForeign), isLost(err):
		return false, nil
	}
	return false, fmt.Errorf("its copy could not be read back: %w", err)
}

// isIntact and isLost take the outcome of a check of contents. Any other says nothing of them.
func isIntact(err error) bool { return err == nil || errors.Is(err, blob.ErrHashes) }

func isLost(err error) bool {
	return errors.Is(err, blob.ErrCorrupt) || errors.Is(err, fs.ErrNotExist) || errors.Is(err, blob.ErrUnreadable)
}

// hasChanged compares two looks at a local file. Its ctime also moves when it gains or loses a name.
func hasChanged(before, now *meta.Attr) bool {
	return !isAlike(before, now) || now.Mtime != before.Mtime || now.Ctime != before.Ctime && now.Nlink == before.Nlink
}

func (s *source) checkUnchanged() error {
	now, err := statOpen(s.file)
	if err == nil && hasChanged(&s.opened, &now) {
		return ErrChanged
	}
	return err
}

// deposit makes a file under its partial name, and gives it its own once it is whole.
func (p *putter) deposit(s *source, replaced *meta.Attr) (*meta.Attr, error) {
	create := s.request(meta.OpCreate, "")
	create.Flags |= meta.AndOpen | s.asPart()
	create.Mode, create.Access = unfinishedFile, meta.Write
	created, err := p.makePartial(s.placing, create, &create.Path)
	if err != nil {
		return nil, err
	}
	if s.fillsEmpty {
		defer p.discard(s.placing, created)
		return p.fillEmpty(s, created.Attr, replaced)
	}
	made, err := p.fill(s, created, replaced)
	if err != nil {
		p.tidy(s.placing, created, err)
		return nil, err
	}
	return made, nil
}

func (p *putter) fill(s *source, created *meta.Reply, replaced *meta.Attr) (*meta.Attr, error) {
	file := &created.Attr
	for _, xattr := range s.xattrs {
		var err error
		file, err = p.change(&meta.Request{Op: meta.OpSetXattr, Handle: created.Handle, Name: xattr.Name, Value: xattr.Value})
		if err != nil {
			return nil, aboutXattr(xattr.Name, err)
		}
	}
	content, err := s.store(file)
	if err != nil {
		return nil, err
	}
	save := p.attributes(&s.opened, file)
	save.Op, save.Flags, save.Handle, save.IfVersion = meta.OpClose, meta.AndSet|s.Weight(), created.Handle, file.Version
	save.Set |= meta.SetContent
	save.Size, save.Digest, save.Value = content.Size, content.Digest, content.Locator
	if s.saysWhole {
		return p.saveWhole(s.placing, content, save, file.Inode, replaced)
	}
	file, err = p.save(content, func() (*meta.Attr, error) { return p.change(save) })
	if err == nil {
		err = p.name(s.placing, file.Inode, replaced)
	}
	return file, err
}

// save is blob.Store.Save. Undelete opens the store only for a blob, and another file's turn may be opening it now.
func (p *putter) save(content client.Content, point func() (*meta.Attr, error)) (*meta.Attr, error) {
	if !isBlob(content.Locator) {
		return point()
	}
	return p.Store.Save(p.ctx, content, point)
}

// store makes a file's contents durable, and checks them.
func (p *putter) store(s *source, file *meta.Attr) (content client.Content, err error) {
	if s.opened.Size > 0 {
		content, err = p.Store.Put(p.ctx, file, &stoppable{ctx: p.ctx, data: s.file, o: p.o}, int64(s.opened.Size))
	}
	// A write through a mapping need not change a file's times, so only a second reading shows it.
	var again []byte
	if err == nil {
		again, err = sumOf(p.ctx, sha256.New(), s.file, s.opened.Size)
	}
	err = cmp.Or(s.checkUnchanged(), err)
	beyond, _ := s.file.ReadAt(make([]byte, 1), int64(s.opened.Size))
	switch {
	case err != nil:
		return content, err
	case beyond > 0:
		return content, errLongerThanSize
	case s.opened.Size > 0 && !bytes.Equal(again, content.Digest[:]):
		return content, ErrChanged
	case s.digest != nil && !bytes.Equal(again, s.digest):
		return content, mismatch("SHA-256", again, s.digest)
	}
	return content, nil
}
