package badger

import (
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// warmBatch is how many calls or decisions are warmed together.
//
// A request is mostly a chain of misses of the processor's caches, each waiting
// for the last. Warming follows the chains of a batch one link at a time, in
// loops whose turns do not depend on one another, so that the misses overlap.
// It changes nothing: what it loads is only summed, to keep the loads in the program.
const warmBatch = 32

// warmPaths touches the shortcut, the directory, the entry and the inode of each path.
func (v *view) warmPaths(calls []meta.Call) {
	var ways, names [warmBatch]string
	var hashes, dirHashes [warmBatch]uint64
	cache, n := v.store.cache, 0
	for i := range calls {
		if ways[n], names[n] = splitLast(calls[i].At, calls[i].Path); ways[n] != "" {
			hashes[n] = cache.hash(v.shortcutKey(ways[n]))
			n++
		}
	}
	v.touched += cache.touch(hashes[:n])
	entries, dirs := 0, 0
	for i := range n {
		if dir := v.cachedShortcut(hashes[i], ways[i]); dir != 0 {
			hashes[entries] = cache.hash(v.keyOf(entryTable, dir, names[i]))
			dirHashes[entries] = cache.hash(v.keyOf(inodeTable, dir, ""))
			entries++
		}
	}
	v.touch(hashes[:entries])
	inodes := 0
	for i, hash := range hashes[:entries] {
		_, log := cache.find(hash)
		if entry, _, ok := log.Next(); ok && !entry.Deleted && entry.Key[0] == entryTable {
			hashes[inodes] = cache.hash(v.keyOf(inodeTable, (*decoder)(&entry.Value).uint(), ""))
			inodes++
		} else { // probably a creation, which will need the directory
			dirHashes[dirs] = dirHashes[i]
			dirs++
		}
	}
	v.touch(append(hashes[:inodes], dirHashes[:dirs]...))
}

// touch warms the overlay and the cache for the keys with these hashes.
func (v *view) touch(hashes []uint64) {
	if v.overlay != nil {
		for _, hash := range hashes {
			if c := v.overlay.buckets[hash%overlayBuckets]; c != nil {
				v.touched += c.hash
			}
		}
	}
	v.touched += v.store.cache.touch(hashes)
}

func (m *machine) warmWrites(writes []meta.Call) {
	var holders [warmBatch]*session
	for i := range writes {
		holders[i] = m.sessions.byNumber[writes[i].Session]
	}
	m.warmSessions(holders[:len(writes)])
	var replies [warmBatch][]byte
	for i, s := range holders[:len(writes)] {
		if s == nil {
			continue
		}
		if at, found := s.findRetry(writes[i].ID); found {
			replies[i] = s.retries[at].reply
		}
	}
	for _, reply := range replies[:len(writes)] {
		if len(reply) > 0 {
			m.touched += uint64(reply[0])
		}
	}
	m.warmPaths(writes)
}

func (m *machine) warmDecisions(decisions []variant.Timer) {
	var leases [warmBatch]lease
	var holders [warmBatch]*session
	for i, timer := range decisions {
		leases[i] = m.sessions.leases[timer.ID]
	}
	for i := range decisions {
		holders[i] = m.sessions.byNumber[leases[i].session]
		m.touched += uint64(m.sessions.leased[leases[i].inode].leases)
	}
	m.warmSessions(holders[:len(decisions)])
}

func (m *machine) warmSessions(holders []*session) {
	for _, s := range holders {
		if s != nil {
			m.touched += s.number + s.deadline
		}
	}
	for _, s := range holders {
		if s == nil {
			continue
		}
		if s.name != "" {
			m.touched += uint64(s.name[0])
		}
		if len(s.retries) > 0 {
			m.touched += s.retries[len(s.retries)/2].id
		}
		if len(s.leases) > 0 {
			m.touched += s.leases[len(s.leases)-1]
		}
	}
}
