package store

import "slices"

// A section's pending rows are made durable as copies, which are small areas that only Open reads. The host keeps
// the checkpoints since the section's last save, so a row that is overwritten or reaches its pages before the next is never copied.
const (
	// mostCopies is how many a section gathers before one replaces them all.
	mostCopies = 8
	// bundleBytes is about how much of copies is written together. They share extents, since most are far smaller than one.
	bundleBytes = 1 << 20
)

// hasStaleCopies holds if Open would have to read too many, or mostly rows that later ones hide.
func (s *section) hasStaleCopies() bool {
	rows := 0
	for _, a := range s.copies {
		rows += a.rows
	}
	return len(s.copies) >= mostCopies || rows > 2*s.pending.rowCount()
}

// writeCopies gives sections that have unsaved rows their new lists of copies, and returns the copies that those leave out.
func (t *Tables) writeCopies(sections []section) (replaced []*area, err error) {
	var b builder
	var bundled []*area
	var image []byte
	for i := range sections {
		s := &sections[i]
		if s.pending.savedBytes == 0 || s.hasStaleCopies() {
			replaced = append(replaced, s.copies...)
			s.copies = nil
			s.pending.savedBytes = 0
		}
		b.reset(t, s)
		offsets := s.pending.beyond(s.pending.savedBytes)
		for i, offset := range offsets {
			s.pending.warmAhead(offsets[i:])
			key, value := s.pending.rowAt(offset)
			b.add(key, value, nil)
		}
		b.closePage()
		a := b.cut(areaID(t.nextArea.Add(1)-1), len(b.pages))
		a.outline = outline{}
		s.copies = append(slices.Clip(s.copies), a)
		bundled = append(bundled, a)
		image = append(image, b.image...)
		if len(image) < bundleBytes {
			continue
		}
		err = t.file.write(image, bundled...)
		if err != nil {
			return nil, err
		}
		bundled = bundled[:0]
		image = image[:0]
	}
	return replaced, t.file.write(image, bundled...)
}

// withCopies gives a layout the copies that a pass has written.
func withCopies(current layout, p pass) layout {
	next := slices.Clone(current)
	for _, old := range p.saves {
		i := next.find(old.low)
		s := new(*next[i])
		next[i] = s
		s.copies = old.copies
		s.pending.savedBytes = s.pending.bytesIn(&old.pending)
		s.unsavedSince = p.begun
	}
	return next
}
