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
	cacheable []int // positions of the keys that the cache is asked for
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

// gather is as current as the clock of revisions was before the call.
func (g *gathering) gather(t *tree) {
	g.entries = slices.Grow(g.entries, len(g.keys))[:len(g.keys)]
	g.consultCache(t, g.passOverCache(t))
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

func (g *gathering) miss(position int) {
	g.missing, g.positions = append(g.missing, g.keys[position]), append(g.positions, position)
}

// passOverCache leaves to the store the inodes that are not kept, and whose changes
// it has. Revisions tell that for less than a search, above all for neighbours. It
// returns the other positions.
func (g *gathering) passOverCache(t *tree) []int {
	var warmth uint64
	for _, k := range g.keys {
		if k.table == tableInode {
			warmth += t.revisions.slot(k.number).Load()
		}
	}
	consume(byte(warmth))
	released := t.cache.released.Load()
	g.cacheable = g.cacheable[:0]
	for i, k := range g.keys {
		if k.table == tableInode && g.keeps[i] != keepAll && !t.revisions.changedSince(k.number, released) {
			g.miss(i)
		} else {
			g.cacheable = append(g.cacheable, i)
		}
	}
	return g.cacheable
}

func (g *gathering) consultCache(t *tree, positions []int) {
	for batch := range slices.Chunk(positions, touchBatch) {
		keys := make([]key, 0, touchBatch)
		for _, i := range batch {
			keys = append(keys, g.keys[i])
		}
		t.cache.touch(keys)
		for _, i := range batch {
			var ok bool
			if g.entries[i], ok = t.known(g.keys[i]); !ok {
				g.miss(i)
			}
		}
	}
}
