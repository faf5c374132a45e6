package rules

import (
	"bytes"
	"iter"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

// The effects of SetAttr, SetXattr and RemoveXattr (§8).

func draftContent(r *request) {
	f := &r.subject
	f.size = r.call.Size
	f.setDigest(&r.call.Digest)
	f.locator = r.bytesOf(r.call.Value)
}

// settings gives each attribute its new value. A later row overrides an earlier one.
var settings = []struct {
	given meta.Set
	apply func(*request, *found)
}{
	{meta.SetSize | meta.SetContent, func(_ *request, f *found) {
		if f.state != fixed {
			f.state = plain
		}
	}},
	{meta.SetMode, func(r *request, f *found) {
		if f.state == abandoned && modeFinishes(r, f) {
			f.state = plain
		}
	}},
	{meta.SetMode | meta.SetSize | meta.SetContent, func(r *request, _ *found) { unmarkStandIn(r) }},

	{meta.SetSize, func(r *request, f *found) { f.resize(r.call.Size) }},
	{meta.SetContent, func(r *request, _ *found) { draftContent(r) }},

	{meta.SetUID, func(r *request, f *found) { f.uid = r.call.UID }},
	{meta.SetGID, func(r *request, f *found) { f.gid = r.call.GID }},

	{meta.SetUID | meta.SetGID, func(_ *request, f *found) { f.disarm() }},
	{meta.SetSize | meta.SetContent, func(r *request, f *found) {
		if !bySuperuser(r, f) {
			f.disarm()
		}
	}},
	{meta.SetMode, func(r *request, f *found) { f.mode = withoutForeignSetgid(r.call.Mode, r.user(), f.gid) }},

	{meta.SetAtime, func(r *request, f *found) { f.atime = r.call.Atime }},
	{meta.SetAtimeNow, func(r *request, f *found) { f.atime = r.now }},

	{meta.SetSize | meta.SetContent | meta.SetMtime, func(r *request, f *found) { f.mtime = r.newMtime(f) }},
	{meta.SetMtimeNow, func(r *request, f *found) { f.mtime = r.now }},

	{meta.SetMtime | meta.SetMtimeNow, func(r *request, f *found) {
		if f.kind == meta.TypeFile && underRules9(r, f) {
			f.touched = r.now
		}
	}},
	{meta.SetSize | meta.SetContent, func(_ *request, f *found) { f.touched = 0 }},
}

// modeFinishes says that SetMode makes a part plain. Older rules have no mark, and go by what the file looks like.
func modeFinishes(r *request, f *found) bool {
	if underRules9(r, f) {
		return f.isStandIn
	}
	return f.mode == 0 && f.size == 0 && f.digest == nil
}

// newMtime lets a writer who is not the owner give only a time at which it could have written.
// No write changes whether its caller owns the subject, so it does not matter that the uid is already the new one.
func (r *request) newMtime(f *found) int64 {
	given := r.call.Mtime
	if r.call.Set&meta.SetMtime != 0 && (isOwned(r, f) || f.mtime < given && given <= r.now) {
		return given
	}
	return r.now
}

func draftAttributes(r *request) {
	f := &r.subject
	if reclassifies(r, f) {
		draftReclassifying(r)
		return
	}
	size, digest, locator, owners := f.size, f.digest, f.locator, f.ownership
	for _, setting := range settings {
		if r.call.Set&setting.given != 0 {
			setting.apply(r, f)
		}
	}
	hadContents := len(digest) > 0 || len(locator) > 0
	keepsContents := f.size == size && bytes.Equal(f.digest, digest) && bytes.Equal(f.locator, locator)
	if !keepsContents && (hadContents || !isNewToCaller(r, f)) {
		draftOverwrite(r)
	}
	if size == 0 && f.size != 0 && f.isMember && isUnderHold(r, f) {
		f.filled = r.number
	}
	if f.isDirectory() && f.mayAdmitMoreThan(owners) {
		f.opened = r.now
	}
}

// reclassifies says that an operator changes only who may read a locked file.
func reclassifies(r *request, f *found) bool {
	asks := overrides(r, f) && r.call.Set&^(meta.SetMode|meta.SetGID) == 0
	return asks && !f.isDirectory() && !isAbandoned(r, f) && protectedFromChange(r, f)
}

func addsSetID(r *request, f *found) bool { return r.call.Mode&^f.mode&(setuid|setgid) != 0 }

// draftReclassifying fixes a member, which the stamp would otherwise unsettle.
func draftReclassifying(r *request) {
	f := &r.subject
	fixSubject(r)
	if r.call.Set&meta.SetMode != 0 {
		f.mode = r.call.Mode
		unmarkStandIn(r)
	}
	if r.call.Set&meta.SetGID != 0 && r.call.GID != f.gid {
		f.gid = r.call.GID
		f.mode &^= setuid | setgid
	}
}

// isNewToCaller says that nobody can miss the subject's having been empty (§20).
func isNewToCaller(r *request, f *found) bool {
	return f.overwritten == 0 && (r.handle.Access&creating != 0 || r.has(meta.Created) && isOwned(r, f))
}

func (n *node) resize(size uint64) {
	n.size = size
	if size == 0 {
		n.digest = nil
		n.locator = nil
	}
}

// disarm keeps a file that has changed from running with another's rights.
func (n *node) disarm() {
	if n.isDirectory() {
		return
	}
	n.mode &^= setuid
	if n.mode&groupSearch != 0 {
		n.mode &^= setgid
	}
}

// largeBytes is the length of a large xattr's value, and otherwise 0.
func (x xattr) largeBytes() uint64 { return x.length.Uint() }

func dropXattr(r *request) {
	f := &r.subject
	f.smallXattrs = f.smallXattrs.without(&r.arena, withValues, r.call.Name)
	if r.xattr.length != nil {
		f.largeXattrs--
		f.largeXattrBytes -= uint64(len(r.call.Name)) + r.xattr.largeBytes()
	}
}

func addXattr(r *request) {
	f := &r.subject
	ownBytes := len(r.call.Name) + len(r.call.Value)
	smallBytes := ownBytes
	for name, value := range f.smallXattrs.all(withValues) {
		smallBytes += len(name) + len(value)
	}
	if smallBytes <= meta.SmallXattrBytes {
		f.smallXattrs = f.smallXattrs.with(&r.arena, withValues, r.call.Name, r.call.Value)
		return
	}
	f.largeXattrs++
	f.largeXattrBytes += uint64(ownBytes)
	r.draft.addsLargeXattr = true
	r.draft.need = need{f.uid, f}
}

func saveLargeXattr(r *request) {
	inode := r.subject.inode
	if r.xattr.length != nil {
		r.deleteLargeXattr(inode, r.call.Name, r.xattr.length)
	}
	if r.draft.addsLargeXattr {
		r.scratch = r.scratch[:0]
		r.scratch.Uint(uint64(len(r.call.Value)))
		r.changes.Write(r.key(field.LargeXattrs, inode, r.call.Name), nil, r.scratch)
		r.scratch = append(r.scratch[:0], r.call.Value...)
		r.changes.Write(r.key(field.LargeValues, inode, r.call.Name), nil, r.scratch)
	}
}

func (r *request) deleteLargeXattr(inode uint64, name string, length []byte) {
	r.changes.Write(r.key(field.LargeXattrs, inode, name), length, nil)
	r.changes.Write(r.key(field.LargeValues, inode, name), present, nil)
}

func (r *request) deleteLargeXattrs(f *found) {
	for name, length := range r.largeXattrsOf(f) {
		r.deleteLargeXattr(f.inode, string(name), length)
	}
}

// largeXattrsOf yields each name, in order, with the record of its length.
func (r *request) largeXattrsOf(f *found) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, length []byte) bool) {
		if f.largeXattrs == 0 {
			return
		}
		s := r.scanFrom(0, r.key(field.LargeXattrs, f.inode, ""), false, int(f.largeXattrs))
		for s.key != nil && yield(s.tail(), s.value) {
			s.advance()
		}
	}
}
