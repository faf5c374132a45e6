package store

import (
	"errors"
	"slices"
	"time"
)

// A section's pending rows are made durable as copies, which are small areas that only Open reads. The host keeps
// the checkpoints since the last save, so a row that is overwritten or reaches its pages before the next is never copied.
const (
	// saveEvery is also about how much the host has to apply again after a crash.
	saveEvery = 10 * time.Second
	// mostCopies is how many a section gathers before one replaces them all.
	mostCopies = 8
	// bundleBytes is about how much of copies is written together. They share extents, since most are far smaller than one.
	bundleBytes = 1 << 20
)

// marks are two checkpoints. The disk has every change through oldest, and none after newest.
type marks struct{ oldest, newest uint64 }

func (t *Tables) saveUntilStopped() {
	ticker := time.NewTicker(saveEvery)
	defer ticker.Stop()
	for t.err() == nil {
		select {
		case <-t.stop:
			return
		case <-ticker.C:
			t.alone(t.save)
		}
	}
}

// save makes all that was appended durable.
func (t *Tables) save() error {
	t.mu.Lock()
	sections := t.layout()
	applied := t.applied
	unchanged := t.durable.oldest == applied && !t.unsaved
	t.unsaved = false
	t.mu.Unlock()
	if unchanged {
		return nil
	}
	saved, replaced, err := t.writeCopies(sections)
	if err != nil {
		return err
	}
	t.installCopies(saved)
	return t.commit(applied, replaced)
}

// writeCopies returns the sections that had rows to save, with their new lists of copies, and the copies that those leave out.
func (t *Tables) writeCopies(sections layout) (saved []section, replaced []*area, err error) {
	var b builder
	var bundled []*area
	var image []byte
	for _, s := range sections {
		if s.pending.savedBytes == len(s.pending.log) {
			continue
		}
		if s.pending.savedBytes == 0 || len(s.copies) >= mostCopies {
			replaced = append(replaced, s.copies...)
			s.copies = nil
			s.pending.savedBytes = 0
		}
		b.reset(t, &s)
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
		saved = append(saved, s)
		bundled = append(bundled, a)
		image = append(image, b.image...)
		if len(image) < bundleBytes {
			continue
		}
		err = t.file.write(image, bundled...)
		if err != nil {
			return nil, nil, err
		}
		bundled = bundled[:0]
		image = image[:0]
	}
	if len(saved) == 0 {
		return nil, nil, nil
	}
	err = t.file.write(image, bundled...)
	return saved, replaced, errors.Join(err, t.file.writing.Sync())
}

// installCopies relies on no section having been rewritten since it was saved.
func (t *Tables) installCopies(saved []section) {
	t.mu.Lock()
	defer t.mu.Unlock()
	next := slices.Clone(t.layout())
	for _, old := range saved {
		s := &next[next.find(old.low)]
		s.copies = old.copies
		s.pending.savedBytes = s.pending.bytesIn(&old.pending)
	}
	t.publish(next)
}
