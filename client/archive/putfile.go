package archive

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

const (
	// tidyTime is how long a run that has been stopped takes to remove its partial files.
	tidyTime        = 2 * time.Second
	maxPartialNames = 8
)

var (
	// ErrChanged says that a local file was written to while it was being read.
	ErrChanged = errors.New("it changed while it was being read")

	errNeedsOwnPath = errors.New("the target names a directory, so add the file's name to its end")
	errOtherKind    = errors.New("its copy's name is taken, and only one of the two is a directory")
	// errLongerThanSize is for the files of /proc, and of some network and FUSE file systems.
	errLongerThanSize = errors.New("it holds more than its size says; copy it to a disk first")
	// errParted says that a file got its name without its contents, and has been removed again.
	errParted = errors.New("its contents and its name were not set together")
)

// putOne copies anything but a directory, and returns the copy.
func (p *putter) putOne(e *placing) (*meta.Attr, error) {
	found, err := p.lookUp(e)
	switch {
	case err != nil:
		return nil, err
	case found != nil && e.Parent == nil && p.leadsToDirectory(e, found):
		return nil, errNeedsOwnPath
	case found != nil && found.Type == meta.TypeDirectory:
		return nil, errOtherKind
	case e.Attr.Type == meta.TypeFile:
		return p.copyFile(e, found)
	}
	if p.Manifest != nil {
		err = p.Manifest.checkOther(e.Entry)
	}
	if err != nil {
		return nil, err
	}
	if found != nil && isAlike(found, &e.Attr) {
		p.unchanged.Add(1)
		return found, p.update(e, found, nil, false)
	}
	err = p.replacing.check(found)
	if err != nil {
		return nil, err
	}
	request := e.request(meta.OpMknod, e.name)
	request.Type, request.Mode, request.Device = e.Attr.Type, e.Attr.Mode&0o700, e.Attr.Device
	if e.Attr.Type == meta.TypeSymlink {
		request = e.request(meta.OpSymlink, e.name)
		request.Value = e.Attr.Text
	}
	made, err := p.makeWhole(e, request, &request.Path, found)
	if err != nil {
		return nil, err
	}
	p.copied.Add(1)
	return made, p.update(e, made, nil, true)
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

// makeWhole sends a request that makes an entry at once, under the name that it points to. What is replaced stays if that fails.
func (p *putter) makeWhole(e *placing, request *meta.Request, name *string, replaced *meta.Attr) (*meta.Attr, error) {
	if replaced == nil {
		return p.change(request)
	}
	made, err := p.makePartial(e, request, name)
	if err != nil {
		return nil, err
	}
	return &made.Attr, p.name(e, made.Attr.Inode, replaced)
}

func (p *putter) unlink(ctx context.Context, e *placing, name string, inode uint64) error {
	request := e.request(meta.OpUnlink, name)
	request.IfInode = inode
	_, err := p.bulk.Do(ctx, request)
	return unlessGone(err)
}

// putLink gives a further name to a file that has been copied. Where there can be no link, as in a vault, it makes another copy.
func (p *putter) putLink(e *placing, first *firstName) error {
	inode := first.wait()
	if inode == 0 || e.in.inVault || p.Manifest != nil && !p.Manifest.agrees(first.entry, e.Entry) {
		_, err := p.putOne(e)
		return err
	}
	found, err := p.lookUp(e)
	if err != nil {
		return err
	}
	if found != nil && found.Inode == inode {
		p.unchanged.Add(1)
		return nil
	}
	if found != nil && !p.replacing.isAsked {
		_, err = p.putOne(e) // which compares the contents
		return err
	}
	link := &meta.Request{Op: meta.OpLink, At: inode, ToAt: e.in.attr.Inode, ToPath: e.name, Flags: e.Weight()}
	_, err = p.makeWhole(e, link, &link.ToPath, found)
	if err == nil {
		p.copied.Add(1)
	} else if !client.IsOutage(err) {
		_, err = p.putOne(e)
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
		s.xattrs, err = p.readXattrs(file, &s.opened)
	}
	if err == nil && p.Manifest != nil {
		s.digest, err = p.Manifest.demand(p.ctx, e.Entry, file, s.opened.Size)
	}
	if err != nil {
		return nil, err
	}
	e.Attr = s.opened
	same, err := p.isDeposited(s, found)
	if err != nil {
		return nil, err
	}
	if same {
		p.unchanged.Add(1)
		return found, p.update(e, found, s.xattrs, false)
	}
	if found != nil && (len(found.Holds) > 0 || found.RetainMode != 0 && found.RetainUntil > time.Now().UnixNano()) {
		return nil, fmt.Errorf("%w: the archive has other contents under its name", meta.Retained)
	}
	err = p.replacing.check(found)
	if err != nil {
		return nil, err
	}
	made, err := p.depositWhole(s, found)
	if err == nil {
		p.copied.Add(1)
		p.bytes.Add(made.Size)
	}
	return made, err
}

func (p *putter) depositWhole(s *source, replaced *meta.Attr) (*meta.Attr, error) {
	made, err := p.deposit(s, replaced, s.in.inVault && replaced == nil)
	if errors.Is(err, errParted) {
		return p.deposit(s, nil, false)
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
	// store makes its contents durable for a new file.
	store func(file *meta.Attr) (client.Content, error)
}

func (p *putter) isDeposited(s *source, found *meta.Attr) (bool, error) {
	if found == nil || !isAlike(found, &s.opened) {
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
	return hasContents(p.ctx, s.file, found)
}

// makePartial sends a request that makes an entry's partial name, which it fills in. It first removes what a killed
// run has left there. If that has been locked, as by a hold that came between its last two writes, it takes another name.
func (p *putter) makePartial(e *placing, request *meta.Request, name *string) (*meta.Reply, error) {
	e.partial = partialName(e.name)
	for tries := 1; ; tries++ {
		*name = e.partial
		reply, err := p.bulk.Do(p.ctx, request)
		if !errors.Is(err, meta.Exists) || tries == maxPartialNames {
			return reply, err
		}
		err = p.unlink(p.ctx, e, e.partial, 0)
		if errors.Is(err, meta.Retained) {
			e.partial = partialName(e.partial)
		} else if err != nil {
			return nil, err
		}
	}
}

// deposit makes a file under its partial name, and gives it its own once it is whole. Until then the file is empty and open for
// writing, so a vault does not lock it, even if the session ends. It would lock a file that had its contents and not yet its
// name. So in a vault those two writes leave together, unless they replace a file, which must stay if the first fails.
func (p *putter) deposit(s *source, replaced *meta.Attr, together bool) (*meta.Attr, error) {
	create := s.request(meta.OpCreate, "")
	create.Flags |= meta.AndOpen
	create.Mode, create.Access = 0o600, meta.Write
	created, err := p.makePartial(s.placing, create, &create.Path)
	if err != nil {
		return nil, err
	}
	made, err := p.fill(s, created, replaced, together)
	if err != nil && !client.IsOutage(err) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(p.ctx), tidyTime)
		defer cancel()
		// Closing an empty file that is still there would have a vault lock it. The session's end does not.
		if p.unlink(ctx, s.placing, s.partial, created.Attr.Inode) == nil && !errors.Is(err, errLeftEmpty) {
			_, _ = p.bulk.Do(ctx, &meta.Request{Op: meta.OpClose, Handle: created.Handle}) // it may be closed already
		}
	}
	return made, err
}

var errLeftEmpty = errors.New("an empty file is left under its name")

func (p *putter) fill(s *source, created *meta.Reply, replaced *meta.Attr, together bool) (*meta.Attr, error) {
	file := &created.Attr
	for _, xattr := range s.xattrs {
		var err error
		file, err = p.change(&meta.Request{Op: meta.OpSetXattr, Handle: created.Handle, Name: xattr.Name, Value: xattr.Value})
		if err != nil {
			return nil, fmt.Errorf("its attribute %s: %w", walk.Printable(xattr.Name), err)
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
	if together {
		file, err = p.saveAndName(s.placing, save, file.Inode)
	} else {
		file, err = p.change(save)
	}
	if err == nil && isBlob(content.Locator) {
		err = p.Store.Confirm(p.ctx, file)
	}
	if err == nil && !together {
		err = p.name(s.placing, file.Inode, replaced)
	}
	return file, err
}

// store makes a file's contents durable, and checks them.
func (p *putter) store(s *source, file *meta.Attr) (content client.Content, err error) {
	if s.opened.Size > 0 {
		content, err = p.Store.Put(p.ctx, file, &stoppable{ctx: p.ctx, data: s.file, o: p.o}, int64(s.opened.Size))
	}
	now, statErr := statOpen(s.file)
	if statErr == nil && (now.Size != s.opened.Size || now.Mtime != s.opened.Mtime || now.Ctime != s.opened.Ctime && now.Nlink == s.opened.Nlink) {
		return content, ErrChanged
	}
	if beyond, _ := s.file.ReadAt(make([]byte, 1), int64(s.opened.Size)); beyond > 0 {
		return content, errLongerThanSize
	}
	err = cmp.Or(err, statErr)
	if err != nil || s.digest == nil {
		return content, err
	}
	got, err := digestOf(p.ctx, &meta.Attr{Digest: content.Digest})
	if err == nil && !bytes.Equal(got, s.digest) {
		err = mismatch("SHA-256", got, s.digest)
	}
	return content, err
}

func renameOf(e *placing, inode uint64, replaced *meta.Attr) *meta.Request {
	rename := e.request(meta.OpRename, e.partial)
	rename.ToAt, rename.ToPath, rename.IfInode = rename.At, e.name, inode
	if replaced == nil {
		rename.Flags |= meta.NoReplace
	}
	return rename
}

// name gives a whole file its own name.
func (p *putter) name(e *placing, inode uint64, replaced *meta.Attr) error {
	_, err := p.change(renameOf(e, inode, replaced))
	if errors.Is(err, meta.CrossVolume) && replaced != nil { // among several cells, no file can replace a top-level one
		err = p.unlink(p.ctx, e, e.name, replaced.Inode)
		if err == nil {
			_, err = p.change(renameOf(e, inode, nil))
		}
	}
	if err != nil && !client.IsOutage(err) {
		_ = p.unlink(p.ctx, e, e.partial, inode) // or the next run will
	}
	return err
}

// saveAndName replaces nothing by its rename, which takes effect even if the save fails.
func (p *putter) saveAndName(e *placing, save *meta.Request, inode uint64) (*meta.Attr, error) {
	outcomes := p.bulk.DoPair(p.ctx, save, renameOf(e, inode, nil))
	saved, named := outcomes[0], outcomes[1]
	ctx := context.WithoutCancel(p.ctx) // whichever half is done must not stay so
	switch {
	case saved.Err == nil && client.IsOutage(named.Err) && !errors.Is(named.Err, meta.OutcomeUnknown):
		_, err := p.bulk.Do(ctx, renameOf(e, inode, nil))
		return &saved.Reply.Attr, err
	case saved.Err == nil:
		return &saved.Reply.Attr, named.Err
	case named.Err != nil || errors.Is(saved.Err, meta.OutcomeUnknown):
		return nil, saved.Err
	}
	err := p.unlink(ctx, e, e.name, inode)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: %w", err, errLeftEmpty)
	case errors.Is(saved.Err, meta.VersionMismatch) || client.IsOutage(saved.Err):
		return nil, errParted
	}
	return nil, saved.Err
}

// attributes returns the request that gives a copy those of its original. Only root can give a file away.
func (p *putter) attributes(original, made *meta.Attr) *meta.Request {
	r := &meta.Request{Set: meta.SetAtime | meta.SetMtime, Atime: original.Atime, Mtime: original.Mtime, UID: made.UID, GID: made.GID}
	user := p.bulk.Client().User()
	if p.isRoot {
		r.Set, r.UID = r.Set|meta.SetUID, original.UID
	}
	if p.isRoot || slices.Contains(user.Groups, original.GID) {
		r.Set, r.GID = r.Set|meta.SetGID, original.GID
	}
	if original.Type != meta.TypeSymlink {
		r.Set, r.Mode = r.Set|meta.SetMode, modeFor(original, r.UID, r.GID)
	}
	return r
}

// update gives a copy whatever attributes it lacks. It writes nothing to one that has them, which may be locked by now.
func (p *putter) update(e *placing, made *meta.Attr, xattrs []meta.Xattr, isNew bool) error {
	place := (&walk.Entry{Attr: *e.in.attr, Depth: e.Depth - 1}).Child(e.name, made)
	for _, xattr := range xattrs {
		value, has, err := xattrOf(p.ctx, p.bulk, place, xattr.Name)
		if err == nil && (!has || value != xattr.Value) {
			request := place.Request(meta.OpSetXattr)
			request.Name, request.Value = xattr.Name, xattr.Value
			_, err = p.change(request)
		}
		if err != nil {
			return fmt.Errorf("its attribute %s: %w", walk.Printable(xattr.Name), err)
		}
	}
	want := p.attributes(&e.Attr, made)
	hasMode := want.Set&meta.SetMode == 0 || want.Mode == made.Mode
	if !isNew && hasMode && want.Mtime == made.Mtime && want.UID == made.UID && want.GID == made.GID {
		return nil
	}
	want.Op, want.Flags, want.At, want.HintAt, want.HintName = meta.OpSetAttr, e.Weight(), made.Inode, e.in.attr.Inode, e.name
	_, err := p.change(want)
	if err != nil {
		return fmt.Errorf("%w: its mode, owner or time could not be set", err)
	}
	return nil
}

const aclXattr = "system.posix_acl_access"

// readXattrs returns those that are copied. If the file has an ACL, it also narrows its mode.
func (p *putter) readXattrs(file *os.File, attr *meta.Attr) (xattrs []meta.Xattr, err error) {
	names, err := readSized(file, func(fd int, buffer []byte) (int, error) { return unix.Flistxattr(fd, buffer) })
	if errors.Is(err, unix.ENOTSUP) {
		return nil, nil
	}
	for name := range strings.SplitSeq(names, "\x00") {
		if err != nil || name != aclXattr && !copiesXattr(name, p.isRoot) {
			continue
		}
		var value string
		value, err = readSized(file, func(fd int, buffer []byte) (int, error) { return unix.Fgetxattr(fd, name, buffer) })
		if name == aclXattr {
			attr.Mode = modeWithout([]byte(value), attr.Mode)
		} else {
			xattrs = append(xattrs, meta.Xattr{Name: name, Value: value})
		}
	}
	return xattrs, err
}

// readSized makes a call that says how much room it needs when it is given none.
func readSized(file *os.File, call func(fd int, buffer []byte) (int, error)) (value string, err error) {
	err = inDir(file, "xattr", func(fd int) error {
		size, err := call(fd, nil)
		if err != nil || size == 0 {
			return err
		}
		buffer := make([]byte, size)
		size, err = call(fd, buffer)
		value = string(buffer[:max(size, 0)])
		return err
	})
	return value, err
}

// modeWithout returns a mode that gives nobody more than an ACL did. The mode's group bits are the ACL's
// mask, and a user or group that it names may have been refused what the others may do.
func modeWithout(acl []byte, mode uint32) uint32 {
	const namedUser, owningGroup, namedGroup = 0x02, 0x04, 0x08
	mask := mode >> 3 & 7
	group, others := mask, mode&7
	for entry := range slices.Chunk(acl[min(4, len(acl)):], 8) {
		if len(entry) < 8 {
			break
		}
		allowed := uint32(binary.LittleEndian.Uint16(entry[2:])) & mask
		switch binary.LittleEndian.Uint16(entry) {
		case namedUser:
			group, others = group&allowed, others&allowed
		case owningGroup:
			group &= allowed
		case namedGroup:
			others &= allowed
		}
	}
	return mode&^0o77 | group<<3 | others
}
