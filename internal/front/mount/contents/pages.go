package contents

import (
	"bytes"
	"fmt"
	"iter"
	"maps"
	"os"
	"sync"
)

// PageBytes is the size of the kernel's pages.
var PageBytes = int64(os.Getpagesize())

// groupBytes is the part of a file whose pages are forgotten together.
const groupBytes = 1 << 20

// Pages has the pages that the kernel may hold of one of its inodes, as they would be if no mapping had written to them.
// The kernel writes back whole pages, so only a comparison with these shows what a mapping has changed.
// Unlike the rest of this package, it has a lock of its own.
type Pages struct {
	mu sync.Mutex
	// held and leaving have the groups by their offsets. The kernel is being made to drop those that are leaving.
	held, leaving map[int64]*group
	// doubtful has the pages that may lack a write, as they were before it. The kernel is being made to drop those too.
	doubtful map[int64][]byte
	// cuts has those that may have changed each page since it was read.
	cuts map[int64][]Cut
	// forgot says that some have left.
	forgot bool
}

type group struct {
	pages map[int64][]byte
	// began is the caller's time at which it got its first page.
	began int64
}

// ByPage yields the offset and the bytes of each part of some data that lies in one page.
func ByPage(data []byte, offset int64) iter.Seq2[int64, []byte] {
	return func(yield func(int64, []byte) bool) {
		for len(data) > 0 {
			length := min(PageBytes-offset%PageBytes, int64(len(data)))
			if !yield(offset, data[:length]) {
				return
			}
			data, offset = data[length:], offset+length
		}
	}
}

// find returns the bytes from an offset to the end of their page, or nil. It needs mu.
func (p *Pages) find(offset int64) []byte {
	for _, groups := range []map[int64]*group{p.held, p.leaving} {
		g := groups[offset-offset%groupBytes]
		if g == nil {
			continue
		}
		if page := g.pages[offset-offset%PageBytes]; page != nil {
			return page[offset%PageBytes:]
		}
	}
	return nil
}

// put needs mu.
func (p *Pages) put(offset int64, data []byte, now int64) {
	if p.held == nil {
		p.held = map[int64]*group{}
	}
	g := p.held[offset-offset%groupBytes]
	if g == nil {
		g = &group{pages: map[int64][]byte{}, began: now}
		p.held[offset-offset%groupBytes] = g
	}
	page := make([]byte, PageBytes)
	copy(page, data)
	g.pages[offset] = page
}

// NoteRead takes note of the bytes with which the kernel fills some pages. It adds zeros to the last.
func (p *Pages) NoteRead(data []byte, offset, now int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for at, part := range ByPage(data, offset) {
		delete(p.doubtful, at)
		delete(p.cuts, at)
		p.put(at, part, now)
	}
}

// NoteWrite takes note of bytes that the kernel has copied into its pages. It keeps those that it had, and those that they fill.
func (p *Pages) NoteWrite(data []byte, offset, now int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for at, part := range ByPage(data, offset) {
		if former := p.doubtful[at-at%PageBytes]; former != nil {
			copy(former[at%PageBytes:], part)
		}
		p.write(at, part, now)
	}
}

// NoteDoubtfulWrite is NoteWrite for pages that the kernel may have read again since it copied the bytes. It must be made to drop them.
func (p *Pages) NoteDoubtfulWrite(data []byte, offset, now int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.doubtful == nil {
		p.doubtful = map[int64][]byte{}
	}
	for at, part := range ByPage(data, offset) {
		if start := at - at%PageBytes; p.doubtful[start] == nil {
			p.doubtful[start] = bytes.Clone(p.find(start))
		}
		p.write(at, part, now)
	}
}

// write needs mu.
func (p *Pages) write(at int64, part []byte, now int64) {
	if int64(len(part)) == PageBytes {
		delete(p.cuts, at)
		p.put(at, part, now)
	} else {
		copy(p.find(at), part)
	}
}

// Exchange takes note of a page that the kernel has written back. It leaves Before nil if that is not known.
func (p *Pages) Exchange(page []byte, offset int64) MappedPage {
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.find(offset)
	before := bytes.Clone(known)
	for i, former := range p.doubtful[offset] {
		if i < min(len(page), len(before)) && page[i] == former {
			before[i] = former
		}
	}
	delete(p.doubtful, offset)
	copy(known, page)
	mapped := MappedPage{Offset: offset, Before: before, Now: page}
	mapped.discount(p.cuts[offset])
	return mapped
}

// HasForgotten reports whether a page that is not known may once have been.
func (p *Pages) HasForgotten() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.forgot
}

// ForgetBefore forgets the groups that began before some time, once drop has had the kernel drop each.
// A page that the kernel gets again meanwhile stays. It does nothing while an earlier call is at work.
func (p *Pages) ForgetBefore(time int64, drop func(Extent)) {
	for _, offset := range p.beginLeaving(time) {
		drop(Extent{offset, offset + groupBytes})
		p.mu.Lock()
		delete(p.leaving, offset)
		maps.DeleteFunc(p.doubtful, func(at int64, _ []byte) bool { return p.find(at) == nil })
		maps.DeleteFunc(p.cuts, func(at int64, _ []Cut) bool { return p.find(at) == nil })
		p.mu.Unlock()
	}
}

func (p *Pages) beginLeaving(time int64) (offsets []int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if len(p.leaving) > 0 {
		return nil
	}
	p.leaving = map[int64]*group{}
	for offset, g := range p.held {
		if g.began < time {
			p.leaving[offset] = g
			delete(p.held, offset)
			offsets = append(offsets, offset)
			p.forgot = true
		}
	}
	return offsets
}

// Backlog returns about how many bytes are still to be dropped.
func (p *Pages) Backlog() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return int64(len(p.leaving)) * groupBytes
}

// Clear is for an inode that no mapping can write to any more.
func (p *Pages) Clear() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held = nil
	p.doubtful = nil
	p.cuts = nil
	p.forgot = false
}

// MappedPage is a page that the kernel has written back.
type MappedPage struct {
	Offset int64
	// Before is what it held until a mapping wrote to it.
	Before, Now []byte
	// Unclear says that it has new zeros which may be a mapping's, or the kernel's own.
	Unclear bool
}

// Extent returns where it lies in its file.
func (p MappedPage) Extent() Extent { return Extent{p.Offset, p.Offset + int64(len(p.Now))} }

// Changes returns the bytes to which a mapping has given other values.
func (p MappedPage) Changes() Extents { return differingRuns(p.Now, p.Before, p.Offset) }

// MappedChanges returns a page of the draft with just those changes made that a mapping has made, and what of that counts as written:
// those bytes if exact is set, and otherwise all of it, even if no byte has changed.
// It fails with ErrConflict if the draft no longer has what the mapping has replaced.
func (e *Edits) MappedChanges(draft *Copy, p MappedPage, exact bool) (merged []byte, written Extents, err error) {
	if p.Unclear {
		return nil, nil, fmt.Errorf("%w: Linux may have zeroed a mapped page at a former end", ErrConflict)
	}
	written = p.Changes()
	gone := Extent{draft.size, p.Extent().End}
	if written.Overlaps(gone) && !e.shortened {
		return nil, nil, ErrConflict
	}
	written.Remove(gone) // this machine's own truncation came after them
	if exact && len(written) == 0 || p.Offset >= draft.size {
		return nil, nil, nil
	}
	merged, err = readPadded(draft, p.Offset, int64(len(p.Now)))
	if err != nil {
		return nil, nil, err
	}
	for _, run := range written {
		start, end := run.Start-p.Offset, run.End-p.Offset
		if !bytes.Equal(merged[start:end], p.Before[start:end]) {
			return nil, nil, ErrConflict
		}
		copy(merged[start:end], p.Now[start:end])
	}
	// Bytes that happen to be the same part one write into many ranges, and too many would make the whole file conflict.
	if !exact || e.untracked || len(e.written) > roughExtents {
		written = Extents{{p.Offset, min(gone.End, draft.size)}}
	}
	return merged, written, nil
}
