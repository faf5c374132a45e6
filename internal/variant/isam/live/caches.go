package live

import "ledgerline/internal/variant/isam/field"

// CacheKind is 0 where there is no cache record.
type CacheKind uint8

// The kinds of cache record (spec/SPEC.md §21).
const (
	CacheLease CacheKind = iota + 1
	Recall
	Ban
)

// Cache is a cache lease, a recall or a ban.
type Cache struct {
	Kind     CacheKind
	Deadline uint64
	Name     string
	// Directories ascend, and are followed by zeros.
	Directories [4]uint64
}

var cacheForm = numbered(field.Caches,
	func(w *field.Writer, c Cache) {
		w.Byte(byte(c.Kind))
		w.Uint(c.Deadline)
		w.String(c.Name)
		for _, directory := range c.Directories {
			if directory != 0 {
				w.Uint(directory)
			}
		}
	},
	func(r *field.Reader) Cache {
		return Cache{CacheKind(r.Byte()), r.Uint(), string(r.Bytes()), [...]uint64{r.Uint(), r.Uint(), r.Uint(), r.Uint()}}
	})

// cacheIndexes are for the writer alone, since no read looks at a cache record.
type cacheIndexes struct {
	leasesOn hashed[uint64, int]
	bansOf   hashed[string, int]
	// recalls has each contended directory with the number of its recall.
	recalls Index
}

// CacheLeasesOn returns how many a directory has.
func (t *Tables) CacheLeasesOn(directory uint64) int { return t.leasesOn.get(directory) }

// Banned reports whether a name has a ban.
func (t *Tables) Banned(name string) bool { return t.bansOf.get(name) > 0 }

// RecallOf returns the recall that a directory is in, if it is contended.
func (t *Tables) RecallOf(directory uint64) (recall Cache, contended bool) {
	recall = t.Caches.Get(t.recalls.First(directory, 0))
	return recall, recall.Kind == Recall
}

func (t *Tables) cacheChanged(number uint64, before, after Cache) {
	t.timerChanged(number, before.Deadline, before.Kind != 0, after.Deadline, after.Kind != 0)
	before.Deadline = after.Deadline
	if before != after {
		t.indexCache(number, before, (*Index).Delete, -1)
		t.indexCache(number, after, (*Index).Insert, +1)
	}
}

func (t *Tables) indexCache(number uint64, c Cache, change func(*Index, Pair), sign int) {
	switch c.Kind {
	case CacheLease:
		tally(&t.leasesOn, c.Directories[0], sign)
		t.Total[CacheQuota] += int32(sign)
		t.chargeName(t.tenant(c.Name), CacheQuota, sign)
	case Ban:
		tally(&t.bansOf, c.Name, sign)
	case Recall:
		for _, directory := range c.Directories {
			if directory != 0 {
				change(&t.recalls, Pair{directory, number})
			}
		}
	}
}

// tally keeps no count that is 0.
func tally[K comparable](counts *hashed[K, int], key K, change int) {
	n := counts.at(key)
	*n += change
	if *n == 0 {
		counts.remove(key)
	}
}
