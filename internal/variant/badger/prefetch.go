package badger

import (
	"slices"
	"strings"

	"ledgerline/meta"
)

// prefetcher walks paths in the store alone. What it cannot reach that way is
// new, and so mostly in the overlay. Apply and Read meet its errors again.
type prefetcher struct {
	*view
	lookups []lookup
	keys    encoder // of the lookups
	listing listingDraft
}

func (m *machine) Prefetch(calls []meta.Call) {
	p := m.prefetchers.Get().(*prefetcher)
	defer m.prefetchers.Put(p)
	for batch := range slices.Chunk(calls, warmBatch) {
		// The calls go through each step together, so that their misses overlap.
		hints := make([]hint, len(batch))
		p.err = nil
		p.findDirs(batch, hints)
		p.findEntries(hints)
		p.findRecords(batch, hints)
		for i := 0; i < len(batch) && p.err == nil; i++ { // A failed read looks like an absent record.
			if p.findRest(&batch[i], &hints[i]); !hints[i].isEmpty() && p.err == nil {
				m.hints.add(&batch[i], &hints[i])
			}
		}
	}
}

// want adds a key to those that are looked up together.
func (p *prefetcher) want(table byte, number uint64, name []byte) {
	start := len(p.keys)
	p.keys = append(p.keys.byte(table).be64(number), name...)
	p.lookups = append(p.lookups, lookup{key: p.keys[start:]})
}

// lookUpWanted returns the wanted keys in their order, with their values,
// which last until the store is next asked.
func (p *prefetcher) lookUpWanted() []lookup {
	lookups := p.lookups
	p.reader.values = p.reader.values[:0]
	for batch := range slices.Chunk(lookups, warmBatch) {
		p.lookUp(batch)
	}
	p.lookups, p.keys = p.lookups[:0], p.keys[:0]
	return lookups
}

// findDirs begins the hints. It leaves dir 0 where a path has no shortcut.
func (p *prefetcher) findDirs(calls []meta.Call, hints []hint) {
	var ways, names [warmBatch]string
	var hashes [warmBatch]uint64
	round := p.shortcuts.storedRound.Load()
	for i := range calls {
		if ways[i], names[i] = splitLast(calls[i].At, calls[i].Path); names[i] != "" {
			hashes[i] = keyHasher.hash(p.wayKey(ways[i]))
		}
	}
	p.touched += p.shortcuts.cache.touch(hashes[:len(calls)])
	for i := range calls {
		h, path := &hints[i], calls[i].Path
		if h.round = round; names[i] == "" || len(path) > maxHintedBytes {
			continue
		}
		if shortcut, dir := p.findHashedShortcut(ways[i], hashes[i]); dir != 0 {
			h.dir, h.path, h.shortcut = dir, p.keep(p.wayKey(path)), p.keep(shortcut)
			h.nameEnd = len(strings.TrimRight(path, "/"))
			h.nameStart = h.nameEnd - len(names[i])
		}
	}
}

func (p *prefetcher) findEntries(hints []hint) {
	for i := range hints {
		if h := &hints[i]; h.dir != 0 {
			p.want(entryTable, h.dir, h.name())
		}
	}
	entries := p.lookUpWanted()
	for i := range hints {
		if h := &hints[i]; h.dir != 0 {
			if entry := decoder(entries[0].value); entry != nil {
				h.inode = entry.uint()
			}
			entries = entries[1:]
		}
	}
}

// changesDir reports whether an operation needs the directory of its place.
func changesDir(op meta.Op) bool {
	switch op {
	case meta.OpCreate, meta.OpMkdir, meta.OpMknod, meta.OpSymlink, meta.OpUnlink, meta.OpRmdir, meta.OpRename:
		return true
	}
	return false
}

func (p *prefetcher) findRecords(calls []meta.Call, hints []hint) {
	records := make([]*[]byte, 0, 2*warmBatch)
	for i := range hints {
		h := &hints[i]
		if h.inode != 0 {
			p.want(inodeTable, h.inode, nil)
			records = append(records, &h.record)
		}
		if h.dir != 0 && changesDir(calls[i].Op) {
			p.want(inodeTable, h.dir, nil)
			records = append(records, &h.dirRecord)
		}
	}
	for i, l := range p.lookUpWanted() {
		if l.value != nil && len(l.value) <= maxHintedBytes {
			*records[i] = p.keep(l.value)
		}
	}
}

// findRest notes all else that a call needs.
func (p *prefetcher) findRest(c *meta.Call, h *hint) {
	switch c.Op {
	case meta.OpGetLease, meta.OpOpenSession, meta.OpKeepAlive, meta.OpCloseSession,
		meta.OpClose, meta.OpNonce, meta.OpRenew, meta.OpRelease:
		return
	}
	p.noting, p.notes = true, p.notes[:0]
	if !changesDir(c.Op) {
		p.prefetchSubject(c, h)
	} else if h.dir == 0 {
		p.locate(&place{}, &c.Caller, c.At, c.Path)
	}
	if c.Op == meta.OpLink || c.Op == meta.OpRename {
		p.locate(&place{}, &c.Caller, c.ToAt, c.ToPath)
	}
	if p.noting = false; len(p.notes) > 0 {
		h.notes = p.keep(p.notes)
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
	} else if c.Op == meta.OpList && checkListable(c, &s.inode) == meta.OK && !p.isInGap(s.number, c.Name) {
		h.listing.Store(p.list(c, s.number))
	}
}
