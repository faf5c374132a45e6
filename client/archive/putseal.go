package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"ledgerline/meta"
)

// A vault never locks a file that is marked as a part (spec/SPEC.md §8, the state abandoned). To seal a file is to take that mark away.

// sealOf returns the write that seals a file if it has an entry's name, and gives it the original's mtime.
func sealOf(e *placing, file *meta.Attr) *meta.Request {
	seal := e.request(meta.OpSetAttr, e.name)
	seal.Set, seal.IfInode = meta.SetSize|meta.SetMode|meta.SetMtime, file.Inode
	seal.Size, seal.Mode, seal.Mtime = file.Size, file.Mode, e.Attr.Mtime
	return seal
}

// keepFile is keep for a regular file, which a deposit that broke off may have left with all its contents, but as a part. A seal starts the settling
// time anew, so frequent runs must not seal every file that has yet to settle. They seal one that is a part, or is changed anyway, or is overdue.
func (p *putter) keepFile(s *source, found *meta.Attr) (*meta.Attr, error) {
	e := s.placing
	if !e.in.inVault || !mayBePart(found) {
		return p.keep(e, found, s.xattrs)
	}
	d, err := depositOf(p.ctx, p.bulk, e.entryOf(found))
	if err != nil {
		return nil, err
	}
	changes, err := p.lacking(e, found, s.xattrs)
	if err != nil {
		return nil, err
	}
	if !d.isPart && len(changes) == 0 && !d.isOverdue(found) {
		return p.keep(e, found, s.xattrs)
	}
	// The end of a dead writer's session would mark a file without a digest again. A vault with no mode may have locked it unseen.
	if found.Digest == (meta.Digest{}) && d.vault.Mode != 0 && p.owns(found) {
		s.onlyToSettle = true
		return nil, nil
	}
	return p.keepAndSeal(s, found)
}

func (p *putter) keepAndSeal(s *source, found *meta.Attr) (*meta.Attr, error) {
	e := s.placing
	kept, err := p.keep(e, found, s.xattrs)
	if err != nil {
		return nil, err
	}
	sealed, err := p.applyGuarded(e, kept, sealOf(e, kept))
	if errors.Is(err, meta.AccessDenied) && p.owns(kept) {
		sealed, err = p.sealReadOnly(e, kept)
	}
	if errors.Is(err, meta.Retained) {
		return kept, p.checkLockedWhole(e, kept)
	}
	return sealed, err
}

// checkLockedWhole is for a file that refuses a change. If that is a part, only a hold above it has frozen it, and it will not settle.
func (p *putter) checkLockedWhole(e *placing, file *meta.Attr) error {
	isPart, err := IsPart(p.ctx, p.bulk, e.entryOf(file))
	if isPart {
		return fmt.Errorf("%w: its copy has all its contents, but a directory's hold keeps that from being finished; run the command again once the hold is lifted", meta.Retained)
	}
	return err
}

// sealReadOnly goes through a handle, which the owner can have whatever the mode.
func (p *putter) sealReadOnly(e *placing, file *meta.Attr) (*meta.Attr, error) {
	open := e.request(meta.OpOpen, e.name)
	open.Flags |= meta.Created
	open.Access, open.IfInode, open.IfVersion = meta.Write, file.Inode, file.Version
	opened, err := p.bulk.Do(p.ctx, open)
	if err != nil {
		return nil, err
	}
	seal := sealOf(e, file)
	seal.At, seal.Path, seal.Handle, seal.IfVersion = 0, "", opened.Handle, opened.Attr.Version
	sealed, err := p.change(seal)
	_, failure := p.bulk.Do(context.WithoutCancel(p.ctx), &meta.Request{Op: meta.OpClose, Handle: opened.Handle})
	return sealed, cmp.Or(err, failure)
}
