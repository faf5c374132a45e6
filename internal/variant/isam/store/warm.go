package store

import "ledgerline/internal/variant/isam/warm"

// probe is a key on its way through Warm.
type probe struct {
	key     []byte
	hash    uint64
	section *section
}

// Warm has the processor load, for many keys at once, most of what Get will look at in memory.
func (q *Query) Warm(l *warm.List, keys [][]byte) {
	probes := q.probes[:0]
	for _, key := range keys {
		p := probe{key, q.tables.secret.hash(key), &q.sections[q.sections.find(key)]}
		probes = append(probes, p)
		p.section.pending.guide.warm(l, key)
		warm.Object(l, p.section.overflow)
		warm.Object(l, p.section.primary)
	}
	l.Load()
	for _, p := range probes {
		for _, a := range [...]*area{p.section.overflow, p.section.primary} {
			if a != nil && len(a.filter) > 0 {
				line, _ := a.filter.line(p.hash)
				warm.Object(l, line)
			}
		}
	}
	l.Load()
	for _, p := range probes {
		for _, a := range [...]*area{p.section.overflow, p.section.primary} {
			if a != nil && a.filter.admits(p.hash) {
				a.guide.warm(l, p.key)
				q.tables.rowCache.warm(l, a.id, p.hash)
			}
		}
	}
	l.Load()
	clear(probes)
	q.probes = probes
}
