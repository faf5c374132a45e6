package store

import (
	"cmp"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"ledgerline/internal/core/record"
)

// loaders is how many sections Open loads at once. There may be ten thousand, and each waits for the disk several times.
const loaders = 16

// shareOut has some goroutines do so many tasks between them. Each stops at its first error.
func shareOut(goroutines, tasks int, do func(goroutine, task int) error) error {
	var taken atomic.Int64
	var working sync.WaitGroup
	failures := make([]error, min(goroutines, tasks))
	for g := range failures {
		working.Go(func() {
			for failures[g] == nil {
				task := int(taken.Add(1)) - 1
				if task >= tasks {
					return
				}
				failures[g] = do(g, task)
			}
		})
	}
	working.Wait()
	return cmp.Or(failures...)
}

// loadAreas gives sections that are not yet published all that memory holds of them.
func (t *Tables) loadAreas(sections layout) error {
	var used []extent
	for i := range sections {
		for _, a := range sections[i].areas() {
			used = append(used, a.extents...)
		}
	}
	t.file.space.occupy(used)
	var all [loaders]loader
	for i := range all {
		all[i] = loader{Tables: t, pages: sweep{file: t.file}}
	}
	return shareOut(loaders, len(sections), func(l, i int) error { return all[l].load(sections[i]) })
}

// loader holds the buffers for loading one section at a time.
type loader struct {
	*Tables
	buffer  []byte
	pages   sweep
	changes record.Batch
}

func (l *loader) load(s *section) error {
	for _, a := range s.areas() {
		err := l.loadArea(s, a)
		if err != nil {
			return err
		}
	}
	s.pending.savedBytes = len(s.pending.log)
	return nil
}

func (l *loader) loadArea(s *section, a *area) error {
	err := l.loadOutline(s, a)
	if err != nil {
		return err
	}
	if slices.Contains(s.copies, a) {
		return l.loadCopy(s, a)
	}
	resident := l.residence.claim(s, a.bytes())
	if resident {
		return l.loadResident(a)
	}
	return nil
}

func (l *loader) loadOutline(s *section, a *area) error {
	blocks := a.blocks - a.pageBlocks
	if len(l.buffer) < blocks*blockBytes {
		l.buffer = l.file.reader.Buffer(blocks)
	}
	page := l.buffer[:blocks*blockBytes]
	err := l.file.read(l.file.appendReads(nil, a, a.pageBlocks, page))
	if err != nil {
		return err
	}
	body, err := a.outlineID().verify(page)
	if err != nil {
		return err
	}
	a.outline = parseOutline(body)
	a.form = l.schema.formOf(s)
	return nil
}

func (l *loader) loadResident(a *area) error {
	a.resident = l.file.reader.Buffer(a.pageBlocks)
	err := l.file.read(l.file.appendReads(nil, a, 0, a.resident))
	whole := run{area: a, last: a.pages() - 1, buffer: a.resident}
	for page := 0; page <= whole.last && err == nil; page++ {
		_, err = whole.verify(page)
	}
	return err
}

// loadCopy adds a copy's rows to the pending ones.
func (l *loader) loadCopy(s *section, a *area) error {
	rows := Cursor{withDeletions: true}
	rows.open(&l.pages, layout{{primary: a}}, s.low, nil, math.MaxInt32)
	l.changes = l.changes[:0]
	for rows.Next() {
		l.changes.Add(record.Change{Key: rows.Key, Value: rows.Value, Deleted: rows.Value == nil})
	}
	if l.pages.err != nil {
		return l.pages.err
	}
	l.addTo(s, l.changes)
	a.outline = outline{}
	return nil
}
