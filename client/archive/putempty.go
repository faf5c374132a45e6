package archive

import "ledgerline/meta"

// This file replaces an empty file where nobody has asked for replacing. A mount may be writing it, which the cell cannot tell,
// and would go on saving to an inode that had lost its name. So the file itself gets the contents, as from a second writer.

// mayFill reports whether what was found is an empty file that can become the copy. Whoever has it open would
// keep that access, so it must have been closed to all whom the original keeps out.
func (p *putter) mayFill(e *placing, found *meta.Attr) bool {
	if !isEmptyFile(found) || found.Nlink > 1 || found.Mode&0o66&^modeFor(&e.Attr, found.UID, found.GID) != 0 {
		return false
	}
	if p.isRoot {
		return found.UID == 0 || found.UID == e.Attr.UID
	}
	return p.owns(found) && found.Mode&0o200 != 0
}

// fillEmpty stores the contents for a partial file first, so that the empty one is not touched until they are whole and checked.
func (p *putter) fillEmpty(s *source, partial meta.Attr, file *meta.Attr) (*meta.Attr, error) {
	content, err := s.store(&partial)
	if err != nil {
		return nil, err
	}
	partial.Size, partial.Digest, partial.Locator = content.Size, content.Digest, content.Locator
	writes := p.attributeWrites(s.placing, file, s.xattrs)
	file, err = p.applyGuarded(s.placing, file, writes[:len(s.xattrs)]...)
	if err == nil {
		content, err = p.Store.Duplicate(p.ctx, file, &partial)
	}
	if err != nil {
		return nil, err
	}
	save := writes[len(s.xattrs)]
	save.Set |= meta.SetContent
	save.Size, save.Digest, save.Value = content.Size, content.Digest, content.Locator
	return p.save(content, func() (*meta.Attr, error) { return p.applyGuarded(s.placing, file, save) })
}
