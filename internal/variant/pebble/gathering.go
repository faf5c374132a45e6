package pebble

import "slices"

// keeping says which answers of the store enter the cache. One that only goes into a
// page or a resolution would push out others for nothing.
type keeping uint8

const (
	keepNothing keeping = iota
	keepAbsence
	keepAll
)

// A gathering gets many records at once, which is much quicker than one by one.
type gathering struct {
	keys    []key
	keeps   []keeping
	entries []entry // for each key, from gather until reset

	missing   []key
	positions []int // of the missing among the keys
	values    []byte
}

// reset also lets go of the cache's segments, and of the calls' buffers.
func (g *gathering) reset() {
	clear(g.keys)
	clear(g.entries)
	clear(g.missing)
	g.keys, g.keeps, g.entries = g.keys[:0], g.keeps[:0], g.entries[:0]
	g.missing, g.positions, g.values = g.missing[:0], g.positions[:0], g.values[:0]
}

// want adds a key, and returns its position.
func (g *gathering) want(k key, keep keeping) int {
	g.keys, g.keeps = append(g.keys, k), append(g.keeps, keep)
	return len(g.keys) - 1
}

func (g *gathering) gather(t *tree) {
	for batch := range slices.Chunk(g.keys, touchBatch) {
		t.cache.touch(batch)
		for _, k := range batch {
			e, ok := t.known(k)
			if !ok {
				g.missing, g.positions = append(g.missing, k), append(g.positions, len(g.entries))
			}
			g.entries = append(g.entries, e)
		}
	}
	released := t.cache.released.Load()
	t.store.getAll(g.missing, func(i int, stored entry) {
		position := g.positions[i]
		if keep := g.keeps[position]; keep == keepAll || keep == keepAbsence && !stored.exists {
			g.entries[position] = t.cache.fill(g.missing[i], stored, released)
			return
		}
		g.values = append(g.values, stored.value...)
		g.entries[position] = entry{borrow(g.values[len(g.values)-len(stored.value):]), stored.exists}
	})
}
