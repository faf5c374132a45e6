package archive

import (
	"cmp"
	"context"
	"errors"
	"io"

	"ledgerline/client"
	"ledgerline/meta"
)

// This file deposits into a vault. An entry is a part from its making, which no vault locks, and the
// rename that gives it its name calls it whole. So a run can be killed anywhere. See journal/put-says-whole.md.

// asPart is the flag for the write that makes the entry.
func (p *placing) asPart() meta.Flags {
	if p.saysWhole {
		return meta.Abandon
	}
	return 0
}

// saveWhole gives a partial file its contents and its name, and closes it.
//
// A hold that came between the two would freeze the file under its partial name, so for a free name they leave together. The rename
// names the contents, and so fails if the save does. That cannot tell an empty file from an unsaved one, but no hold freezes those.
// The rename of what stays a part names nothing, and so follows the save.
func (p *putter) saveWhole(e *placing, content client.Content, save *meta.Request, inode uint64, replaced *meta.Attr) (*meta.Attr, error) {
	save.Op, save.Flags = meta.OpSetAttr, meta.Abandon|e.Weight()
	e.content = client.Content{Size: save.Size, Digest: save.Digest}
	isNamed, withName := false, replaced == nil && save.Size > 0 && !e.staysPart
	file, err := p.save(content, func() (saved *meta.Attr, err error) {
		saved, isNamed, err = p.savePart(e, save, inode, withName)
		return saved, err
	})
	switch {
	case err == nil && !isNamed:
		err = p.name(e, inode, replaced)
	case withName && errors.Is(err, meta.OutcomeUnknown):
		p.takeBack(e, inode)
	}
	if err == nil {
		_, err = p.bulk.Do(p.ctx, &meta.Request{Op: meta.OpClose, Handle: save.Handle})
	}
	return file, err
}

// takeBack is for a file that may have its name, though the store has not confirmed its blob. Only its open handle keeps the vault
// from locking it. The partial name goes first, since the rename may still be on its way. If this fails, the run has failed already.
func (p *putter) takeBack(e *placing, inode uint64) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(p.ctx), lastNoteTime)
	defer cancel()
	_ = p.unlink(ctx, e, e.partial, inode)
	_ = p.unlink(ctx, e, e.name, inode)
}

// savePart sends the rename along if it is told to. One that has failed is left to the caller, since it may only have come first.
func (p *putter) savePart(e *placing, save *meta.Request, inode uint64, withName bool) (file *meta.Attr, isNamed bool, err error) {
	if withName {
		outcomes := p.bulk.DoPair(p.ctx, new(*save), renameOf(e, inode))
		saved, named := outcomes[0], outcomes[1]
		switch {
		case errors.Is(saved.Err, meta.OutcomeUnknown), errors.Is(named.Err, meta.OutcomeUnknown):
			return nil, false, cmp.Or(saved.Err, named.Err)
		case saved.Err == nil:
			return &saved.Reply.Attr, named.Err == nil, nil
		case !client.IsOutage(saved.Err):
			return nil, false, parted(saved.Err)
		}
	}
	file, err = p.change(save)
	return file, false, parted(err)
}

// parted has a deposit begun again if something else has changed its partial file.
func parted(err error) error {
	if errors.Is(err, meta.VersionMismatch) {
		return errParted
	}
	return err
}

// isBeginningOf reports whether what was found is a part that the original completes, so that replacing it loses nothing.
// A writer that sets the size first, or writes out of order, leaves zeros where it has not been.
func (p *putter) isBeginningOf(s *source, found *meta.Attr) (bool, error) {
	if !s.in.inVault || found.Type != meta.TypeFile || found.Size > s.opened.Size || !p.owns(found) {
		return false, nil
	}
	isPart, err := IsPart(p.ctx, p.bulk, s.entryOf(found))
	if err != nil || !isPart || found.Digest == (meta.Digest{}) {
		return isPart, err
	}
	saved, err := p.Store.Read(p.ctx, found)
	if err != nil {
		return false, err
	}
	defer saved.Close()
	err = readInto(p.ctx, &completing{original: io.NewSectionReader(s.file, 0, int64(found.Size))}, saved, found.Size)
	if errors.Is(err, ErrTaken) {
		return false, nil
	}
	return err == nil, err
}

// completing fails with ErrTaken at a byte that is neither zero nor the original's.
type completing struct {
	original io.Reader
	buffer   []byte
}

func (c *completing) Write(saved []byte) (int, error) {
	c.buffer = append(c.buffer[:0], saved...)
	_, err := io.ReadFull(c.original, c.buffer)
	if err != nil {
		return 0, err
	}
	for i, b := range saved {
		if b != 0 && b != c.buffer[i] {
			return 0, ErrTaken
		}
	}
	return len(saved), nil
}
