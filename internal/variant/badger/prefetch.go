package badger

import (
	"slices"
	"strings"

	"ledgerline/meta"
)

// usualHintBytes is enough for most hints' path, shortcut and record.
const usualHintBytes = 288

// prefetcher walks paths in the store alone. What it cannot reach that way is
// new, and so mostly in the overlay. Apply and Read meet its errors again.
type prefetcher struct {
	*view
	// kept is where the hints' bytes go, so that Apply finds them side by side.
	kept    []byte
	hashes  []uint64
	listing listingDraft
}

func (m *machine) Prefetch(calls []meta.Call) {
	p := m.prefetchers.Get().(*prefetcher)
	defer m.prefetchers.Put(p)
	for batch := range slices.Chunk(calls, warmBatch) {
		hints := p.findHints(batch)
		for i := range batch {
			p.err = nil
			if p.prefetchRest(&batch[i], &hints[i]); !hints[i].isEmpty() && p.err == nil {
				m.hints.add(&batch[i], &hints[i])
			}
		}
	}
}

func (p *prefetcher) keep(b []byte) []byte {
	p.kept = append(p.kept, b...)
	return p.kept[len(p.kept)-len(b) : len(p.kept) : len(p.kept)]
}

func (p *prefetcher) keepRecord(inode uint64) []byte {
	if record, found := p.record(inode); found && len(record) <= maxHintedBytes {
		return p.keep(record)
	}
	return nil
}

func (p *prefetcher) expect(key []byte) { p.hashes = append(p.hashes, p.store.cache.hash(key)) }

// touchExpected takes the misses of the processor's caches for the expected keys together.
func (p *prefetcher) touchExpected() {
	p.touched += p.store.cache.touch(p.hashes)
	p.hashes = p.hashes[:0]
}

// findHints follows the calls' paths a link at a time: the way, then the entry.
// It leaves the inodes to prefetchRest. A hint's dir is 0 if there is none.
func (p *prefetcher) findHints(calls []meta.Call) []hint {
	hints, round := make([]hint, len(calls)), p.shortcuts.storedRound.Load()
	p.kept, p.err = make([]byte, 0, len(calls)*usualHintBytes), nil
	var ways, names [warmBatch]string
	for i := range calls {
		if ways[i], names[i] = splitLast(calls[i].At, calls[i].Path); names[i] != "" {
			p.expect(p.shortcutKey(ways[i]))
		}
	}
	p.touchExpected()
	for i := range calls {
		if names[i] == "" || len(calls[i].Path) > maxHintedBytes {
			continue
		}
		if shortcut, dir := p.findShortcut(ways[i]); dir != 0 {
			p.key = append(p.key[:0], calls[i].Path...)
			end := len(strings.TrimRight(calls[i].Path, "/"))
			hints[i] = hint{round: round, path: p.keep(p.key), nameStart: end - len(names[i]), nameEnd: end, shortcut: p.keep(shortcut), dir: dir}
			p.expect(p.keyOf(entryTable, dir, names[i]))
		}
	}
	p.touchExpected()
	for i := range hints {
		if h := &hints[i]; h.dir != 0 {
			if h.inode = p.entry(h.dir, names[i]); h.inode != 0 {
				p.expect(p.keyOf(inodeTable, h.inode, ""))
			}
		}
	}
	p.touchExpected()
	if p.err != nil { // A failed read looks like an absent entry.
		clear(hints)
	}
	return hints
}

// prefetchRest completes a call's hint, and brings all else that it needs into the cache.
func (p *prefetcher) prefetchRest(c *meta.Call, h *hint) {
	if h.inode != 0 {
		h.record = p.keepRecord(h.inode)
	}
	switch c.Op {
	case meta.OpGetLease, meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession,
		meta.OpClose, meta.OpNonce, meta.OpRenew, meta.OpRelease:
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir, meta.OpRename:
		if h.dir != 0 {
			h.dirRecord = p.keepRecord(h.dir)
		} else {
			p.locate(&place{}, &c.Caller, c.At, c.Path)
		}
	default:
		p.prefetchSubject(c, h)
	}
	if c.Op == meta.OpLink || c.Op == meta.OpRename {
		p.locate(&place{}, &c.Caller, c.ToAt, c.ToPath)
	}
}

func (p *prefetcher) prefetchSubject(c *meta.Call, h *hint) {
	needsXattr := c.Op == meta.OpGetXattr || c.Op == meta.OpSetXattr || c.Op == meta.OpRemoveXattr
	follows := h.record != nil && meta.Type(h.record[0]) == meta.TypeSymlink && c.Flags&meta.Follow != 0
	if c.Handle != 0 || h.dir != 0 && !follows && !needsXattr && c.Op != meta.OpList {
		return
	}
	var s subject
	if h.record != nil && !follows {
		s.decode(h.inode, h.record)
	} else if p.resolve(&s, c) != meta.OK {
		return
	}
	if needsXattr {
		p.xattr(&s.inode, c.Name)
	} else if c.Op == meta.OpList && checkListable(c, &s.inode) == meta.OK {
		if h.dir == 0 { // The hint is then for its listing alone.
			h.round = p.shortcuts.storedRound.Load()
		}
		h.listing.Store(p.list(c, s.number))
	}
}
