package load

import (
	"errors"
	"fmt"
	"sync"

	"ledgerline/internal/lab/naming"
	"ledgerline/meta"
)

// fileID numbers the files that the generator has made or tried to make.
type fileID = naming.FileID

// fileState says whether a file's first name exists. At most one write that
// changes that name is in flight.
type fileState uint8

const (
	absent fileState = iota
	present
	// moving files already have the place that their rename asked for, because
	// a request sent after a rename is usually ordered after it.
	moving
	// unsure files are being created or unlinked, or met an unknown outcome.
	unsure
)

// A file is what the generator knows of any file.
type file struct {
	inode   uint32 // the low bits; 0 until the file is known to exist
	dir     dirID
	detail  uint32
	settled tick // when its state last became absent or present
	turn    uint16
	state   fileState
}

// quietSince reports whether f's first name has been left alone since t.
func (f *file) quietSince(t tick) bool {
	return (f.state == present || f.state == absent) && f.settled < t
}

func (f *file) place(id fileID) place {
	return place{f.dir, naming.Make(naming.File, uint32(id), f.turn)}
}

// A detail is what the generator knows of a file that the load has written to.
// Any number of such writes may be in flight.
type detail struct {
	content, xattr    register
	shared, exclusive claim

	writing uint32 // writes in flight to content, xattr or links
	settled tick   // when one of those last ended
	links   uint16 // further names that exist
	linked  uint16 // further names ever asked for
}

// A register follows the writes to one value. They are numbered from 1 as they
// are sent; 0 is the value that the file was made with. The service may order
// them otherwise, and the versions in its replies tell how.
type register struct {
	version uint64 // the highest that a write was acknowledged with
	current uint32 // that write
	sent    uint32
	floor   uint32 // what current was when no write was last in flight
}

func (r *register) acknowledge(write uint32, version uint64) {
	if version > r.version {
		r.version, r.current = version, write
	}
}

// check judges the write that a read saw. The floor is as of the read's sending.
func (r *register) check(seen, floor uint32, quiet bool) error {
	if quiet && seen != r.current || seen < floor || seen > r.sent {
		return fmt.Errorf("shows write %d, but write %d of %d was acknowledged last", seen, r.current, r.sent)
	}
	return nil
}

func (d *detail) quietSince(t tick) bool { return d.writing == 0 && d.settled < t }

func (d *detail) endWrite(now tick) {
	d.settled = now
	if d.writing--; d.writing == 0 {
		d.content.floor, d.xattr.floor = d.content.current, d.xattr.current
	}
}

// floors are the oldest state of a file that an answer may show.
type floors struct {
	version        uint64
	content, xattr uint32
}

func (d *detail) floors() floors {
	return floors{max(d.content.version, d.xattr.version), d.content.floor, d.xattr.floor}
}

// lock returns a file, locked. The pointer is good only until it is unlocked.
func (ns *Namespace) lock(id fileID) *file {
	ns.lockOf(id).Lock()
	if ns.sown.hasFile(id) {
		return ns.sown.hold(id)
	}
	return ns.files.at(uint32(id))
}

func (ns *Namespace) unlock(id fileID) {
	if ns.sown.hasFile(id) {
		ns.sown.release(id)
	}
	ns.lockOf(id).Unlock()
}

func (ns *Namespace) lockOf(id fileID) *sync.Mutex { return &ns.locks[id%lockCount].Mutex }

// peek returns a locked file's detail, for reading only.
func (ns *Namespace) peek(f *file) *detail { return ns.details.at(f.detail) }

// touch returns a locked file's detail, for writing.
func (ns *Namespace) touch(f *file) *detail {
	if f.detail == 0 {
		f.detail = ns.details.extend(1)
	}
	return ns.details.at(f.detail)
}

func (ns *Namespace) bornWithXattr(id fileID) bool {
	return id%naming.XattrEvery == 0 && int(id) < ns.plan.Namespace.Files
}

func (ns *Namespace) hasXattr(id fileID, f *file) bool {
	return ns.bornWithXattr(id) || ns.peek(f).xattr.current > 0
}

// A subject is a file as it was when a request for it was sent.
type subject struct {
	id fileID
	place
	floors
	sent tick
}

// checkFailure judges a voted error from a request for a file. Only a race with
// a rename or an unlink excuses one.
func (ns *Namespace) checkFailure(s subject, code meta.Code) error {
	f := ns.lock(s.id)
	quiet := f.quietSince(s.sent)
	ns.unlock(s.id)
	if code == meta.NotFound && !quiet {
		return nil
	}
	return ns.checkPathFailure(code, s.sent, s.dir)
}

// checkAttr judges the attributes of a file in an answer.
func (ns *Namespace) checkAttr(s subject, attr *meta.Attr) error {
	f := ns.lock(s.id)
	defer ns.unlock(s.id)
	return ns.checkLockedAttr(&s, f, attr)
}

func (ns *Namespace) checkLockedAttr(s *subject, f *file, attr *meta.Attr) error {
	write, genuine := ns.ContentWrite(s.id, attr)
	switch {
	case attr.Type != meta.TypeFile || attr.Mode != naming.FileMode:
		return fmt.Errorf("has type %d and mode %o", attr.Type, attr.Mode)
	case !genuine:
		return errors.New("has a size or digest that nobody gave it")
	case attr.Version < max(s.version, attr.Inode):
		return fmt.Errorf("has version %d, after %d was acknowledged", attr.Version, s.version)
	case f.inode != 0 && f.inode != uint32(attr.Inode):
		return fmt.Errorf("has inode %d, not %d", attr.Inode, f.inode)
	}
	d := ns.peek(f)
	quiet := d.quietSince(s.sent)
	if err := d.content.check(write, s.content, quiet); err != nil || !quiet || !f.quietSince(s.sent) {
		return err
	}
	return ns.checkQuietAttr(s, f, attr)
}

// checkQuietAttr judges what can be known only of a file that no write raced for.
func (ns *Namespace) checkQuietAttr(s *subject, f *file, attr *meta.Attr) error {
	names := uint64(ns.peek(f).links)
	if f.state == present {
		names++
	}
	// The parent is the directory by which the request came.
	parent := ns.dir(s.dir).inode.Load()
	switch {
	case attr.Nlink != names:
		return fmt.Errorf("has %d links, not %d", attr.Nlink, names)
	case attr.Parent != parent:
		return fmt.Errorf("has parent %d, not %d", attr.Parent, parent)
	case attr.Xattrs > 1 || (attr.Xattrs == 1) != ns.hasXattr(s.id, f):
		return fmt.Errorf("has %d extended attributes", attr.Xattrs)
	}
	return nil
}

// checkXattr judges the value of a file's extended attribute.
func (ns *Namespace) checkXattr(s subject, value string) error {
	write, genuine := ns.XattrWrite(s.id, value)
	if !genuine {
		return errors.New("has a value that nobody gave it")
	}
	d := ns.peek(ns.lock(s.id))
	defer ns.unlock(s.id)
	return d.xattr.check(write, s.xattr, d.quietSince(s.sent))
}
