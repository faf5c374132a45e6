package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgerline/client/walk"
	"ledgerline/internal/core/access"
	"ledgerline/meta"
)

// attributes returns the request that gives a copy those of its original. Only root can give a file away.
func (p *putter) attributes(original, made *meta.Attr) *meta.Request {
	r := &meta.Request{Op: meta.OpSetAttr, Set: meta.SetAtime | meta.SetMtime, Atime: original.Atime, Mtime: original.Mtime, UID: made.UID, GID: made.GID}
	user := p.bulk.Client().User()
	if p.isRoot {
		r.Set, r.UID = r.Set|meta.SetUID, original.UID
	}
	if p.isRoot || access.InGroup(user, original.GID) {
		r.Set, r.GID = r.Set|meta.SetGID, original.GID
	}
	if original.Type != meta.TypeSymlink {
		r.Set, r.Mode = r.Set|meta.SetMode, modeFor(original, r.UID, r.GID)
	}
	return r
}

// attributeWrites returns the requests that give a copy some extended attributes, and then one for all its others.
func (p *putter) attributeWrites(e *placing, made *meta.Attr, xattrs []meta.Xattr) (writes []*meta.Request) {
	for _, xattr := range xattrs {
		writes = append(writes, &meta.Request{Op: meta.OpSetXattr, Name: xattr.Name, Value: xattr.Value})
	}
	writes = append(writes, p.attributes(&e.Attr, made))
	for _, write := range writes {
		write.Flags, write.At, write.HintAt, write.HintName = e.Weight(), made.Inode, e.in.attr.Inode, e.name
	}
	return writes
}

// lacking is attributeWrites for only what differs. A copy that has all may be locked by now.
func (p *putter) lacking(e *placing, found *meta.Attr, xattrs []meta.Xattr) ([]*meta.Request, error) {
	place := e.entryOf(found)
	var missing []meta.Xattr
	for _, xattr := range xattrs {
		value, has, err := xattrOf(p.ctx, p.bulk, place, xattr.Name)
		if err != nil {
			return nil, aboutXattr(xattr.Name, err)
		}
		if !has || value != xattr.Value {
			missing = append(missing, xattr)
		}
	}
	writes := p.attributeWrites(e, found, missing)
	want := writes[len(missing)]
	hasMode := want.Set&meta.SetMode == 0 || want.Mode == found.Mode
	hasAccess := hasMode && want.GID == found.GID
	if !p.isRoot && (isLocked(found) || !p.owns(found)) {
		// Only root is promised the group. A copy that took its directory's, and can get no other, is as good as it will be.
		hasAccess = hasMode || found.Mode == want.Mode&^0o77|e.Attr.Mode&0o77
	}
	if hasAccess && want.Mtime == found.Mtime && want.UID == found.UID {
		return writes[:len(missing)], nil
	}
	return writes, nil
}

func isLocked(a *meta.Attr) bool {
	return len(a.Holds) > 0 || a.RetainMode != 0 && a.RetainUntil > time.Now().UnixNano()
}

// entryOf returns the archive's entry for what was found under the name.
func (p *placing) entryOf(found *meta.Attr) *walk.Entry {
	return (&walk.Entry{Attr: *p.in.attr, Depth: p.Depth - 1}).Child(p.name, found)
}

// withXattrsOf adds those that only a copy has, such as a catalogue's, to those of an original with which it is made anew.
func (p *putter) withXattrsOf(e *placing, found *meta.Attr, xattrs []meta.Xattr) ([]meta.Xattr, error) {
	place := e.entryOf(found)
	listed, err := p.bulk.Do(p.ctx, place.Request(meta.OpListXattr))
	if err != nil {
		return nil, err
	}
	for _, name := range listed.Names {
		if meta.IsPrivilegedXattr(name) && !p.isRoot || slices.ContainsFunc(xattrs, func(x meta.Xattr) bool { return x.Name == name }) {
			continue
		}
		value, has, err := xattrOf(p.ctx, p.bulk, place, name)
		if err != nil {
			return nil, aboutXattr(name, err)
		}
		if has {
			xattrs = append(xattrs, meta.Xattr{Name: name, Value: value})
		}
	}
	return xattrs, nil
}

func aboutXattr(name string, err error) error {
	return fmt.Errorf("its attribute %s: %w", walk.Printable(name), err)
}

// apply sends such writes in turn, and returns the copy as they leave it.
func (p *putter) apply(ctx context.Context, made *meta.Attr, writes []*meta.Request) (*meta.Attr, error) {
	for _, write := range writes {
		reply, err := p.bulk.Do(ctx, write)
		if err != nil && write.Op == meta.OpSetXattr {
			return made, aboutXattr(write.Name, err)
		}
		if err != nil {
			return made, fmt.Errorf("%w: its mode, owner or time could not be set", err)
		}
		made = &reply.Attr
	}
	return made, nil
}

// applyGuarded is apply for what has its own name, and so may be changed by others. It then fails with errOvertaken itself.
func (p *putter) applyGuarded(e *placing, found *meta.Attr, writes ...*meta.Request) (_ *meta.Attr, err error) {
	for _, write := range writes {
		write.At, write.Path, write.HintAt, write.HintName = e.in.attr.Inode, e.name, 0, ""
		write.IfInode, write.IfVersion = found.Inode, found.Version
		found, err = p.apply(p.ctx, found, []*meta.Request{write})
		if errors.Is(err, meta.VersionMismatch) || errors.Is(err, meta.NotFound) {
			return nil, errOvertaken
		}
		if err != nil {
			return nil, err
		}
	}
	return found, nil
}

// update gives a directory whatever attributes it lacks.
func (p *putter) update(e *placing, dir *meta.Attr, xattrs []meta.Xattr, isNew bool) (err error) {
	writes := p.attributeWrites(e, dir, xattrs)
	if !isNew {
		writes, err = p.lacking(e, dir, xattrs)
	}
	if err == nil {
		_, err = p.apply(p.ctx, dir, writes)
	}
	return err
}

// keep is update for any other entry, which has the right contents. It returns nil if that must be made anew
// instead, because a change would reach other names of it, whose originals are other files by now.
func (p *putter) keep(e *placing, found *meta.Attr, xattrs []meta.Xattr) (*meta.Attr, error) {
	writes, err := p.lacking(e, found, xattrs)
	mayChange := true
	if err == nil && len(writes) > 0 && found.Nlink > 1 && p.owns(found) {
		mayChange, err = p.hasSameNames(e, found)
	}
	if err != nil || !mayChange {
		return nil, err
	}
	for range maxLooks {
		kept, err := p.applyGuarded(e, found, writes...)
		if err == nil {
			p.unchanged.Add(1)
		}
		if err != errOvertaken {
			return kept, err
		}
		// Another run may only have given it some of the same attributes.
		now, err := p.change(e.request(meta.OpStat, e.name))
		if err != nil {
			return nil, err
		}
		if now.Inode != found.Inode || now.Nlink > found.Nlink || !isAlike(found, now) || now.Digest != found.Digest {
			break
		}
		found = now
		writes, err = p.lacking(e, found, xattrs)
		if err != nil {
			return nil, err
		}
	}
	return nil, errOvertaken
}

// setAccess changes nothing but a directory's mode and owner, and those only if they differ.
func (p *putter) setAccess(e *placing, dir *meta.Attr, mode, uid uint32) error {
	if dir.Mode == mode && dir.UID == uid {
		return nil
	}
	_, err := p.change(&meta.Request{Op: meta.OpSetAttr, At: dir.Inode, Flags: e.Weight(), Set: meta.SetMode | meta.SetUID, Mode: mode, UID: uid})
	if err != nil {
		return fmt.Errorf("%w: its copy's mode could not be set", err)
	}
	return nil
}
