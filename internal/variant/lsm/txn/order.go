package txn

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"ledgerline/internal/variant/lsm/layout"
)

const (
	shelves = 1 << 16
	// runKeys is the most keys in a run, and looseKeys the most that a scan looks through unsorted.
	runKeys, looseKeys = 512, 16
)

// order sorts the keys that the history has added, so that a scan can find those that the store lacks.
// Keys that were replaced or deleted need no place here: the store's scan meets them, and looks each one up.
//
// The serial stage only queues its changes. Whoever needs them sorted first does it, and that is usually the tidier.
type order struct {
	shelves [shelves]shelf
	// gaps counts those of all shelves.
	gaps atomic.Int64

	queueing sync.Mutex
	// queue has the rounds after sorted, less the one that is being sorted.
	queue   []*round
	sorting sync.Mutex
	sorted  atomic.Uint64
}

// shelf holds the changes that added keys to some whole families. Few of them are ever scanned, so adding and forgetting are cheap, and a scan merges.
type shelf struct {
	sync.Mutex
	// runs came before loose, and both are in the order of their ticks.
	runs  []run
	loose []added
	// gaps ascend, and do not overlap.
	gaps []gap
	// tick is that of the last change of any kind to one of its families.
	tick atomic.Uint64
}

// run is up to runKeys changes in the order of their keys. None is later than tick.
type run struct {
	changes []added
	tick    Tick
}

func (o *order) shelfOf(key layout.Key) *shelf {
	// Every new file begins a family of backlinks, and neighbours on one shelf spare each other a wait for memory.
	const filesOnShelf = 128
	if key.Table == layout.Backlinks {
		key.Major /= filesOnShelf
	}
	return &o.shelves[key.FamilyHash()%shelves]
}

func (c *change) addsScannedKey() bool { return c.old == nil && c.shelf != nil }

// added is a change with its tick and the front of its key, so that few comparisons have to wait for the change itself.
type added struct {
	// head is the minor number, or if the table has none the first bytes of the name.
	major, head uint64
	tick        Tick
	*change
}

func addedOf(c *change) added {
	if c.key.Table.HasMinor() {
		return added{c.key.Major, c.key.Minor, c.tick, c}
	}
	var head [8]byte
	copy(head[:], c.key.Name())
	return added{c.key.Major, binary.BigEndian.Uint64(head[:]), c.tick, c}
}

// byKey keeps the order of the keys of each family. Families that differ only in their table are mixed.
func byKey(a, b added) int {
	switch {
	case a.major != b.major:
		return cmp.Compare(a.major, b.major)
	case a.head != b.head:
		return cmp.Compare(a.head, b.head)
	}
	return cmp.Or(strings.Compare(a.key.Name(), b.key.Name()), cmp.Compare(a.key.Table, b.key.Table))
}

func (o *order) enqueue(r *round) {
	o.queueing.Lock()
	defer o.queueing.Unlock()
	o.queue = append(o.queue, r)
}

func (o *order) dequeue() *round {
	o.queueing.Lock()
	defer o.queueing.Unlock()
	r := o.queue[0]
	o.queue[0] = nil
	o.queue = o.queue[1:]
	return r
}

// catchUp sorts the rounds through a tick that has been published. It lets go after each, so that nobody waits for more than it needs.
func (o *order) catchUp(through Tick) {
	for Tick(o.sorted.Load()) < through {
		o.sorting.Lock()
		if Tick(o.sorted.Load()) < through {
			r := o.dequeue()
			for _, c := range r.changes {
				o.add(c)
			}
			o.sorted.Store(uint64(r.Tick))
		}
		o.sorting.Unlock()
	}
}

func (o *order) add(c *change) {
	if !c.addsScannedKey() {
		return
	}
	s := c.shelf
	s.Lock()
	defer s.Unlock()
	o.split(s, c.key)
	s.loose = append(s.loose, addedOf(c))
	if len(s.loose) == runKeys {
		slices.SortFunc(s.loose, byKey)
		s.runs = append(s.runs, run{s.loose, c.tick})
		s.loose = nil
	}
}

// tighten sorts the loose changes into the last run. Otherwise each of a round's calls by number would look through them all.
func (s *shelf) tighten() {
	for _, c := range s.loose {
		if len(s.runs) == 0 || len(s.runs[len(s.runs)-1].changes) == runKeys {
			s.runs = append(s.runs, run{})
		}
		last := &s.runs[len(s.runs)-1]
		at, _ := slices.BinarySearchFunc(last.changes, c, byKey)
		*last = run{slices.Insert(last.changes, at, c), c.tick}
	}
	s.loose = nil
}

// forget drops the changes through a tick, but for those that share a run with later ones.
func (s *shelf) forget(through Tick) {
	s.Lock()
	defer s.Unlock()
	s.runs = withoutFirst(s.runs, func(r run) bool { return r.tick <= through })
	s.loose = withoutFirst(s.loose, func(c added) bool { return c.tick <= through })
}

// withoutFirst drops the items at the front of a list for which a condition holds.
func withoutFirst[T any](list []T, isOld func(T) bool) []T {
	for len(list) > 0 && isOld(list[0]) {
		clear(list[:1])
		list = list[1:]
	}
	if len(list) == 0 {
		return nil
	}
	return list
}

// from returns the first keys of a family that were added after a tick, from a key on and, unless it is nil, below an end.
func (o *order) from(key layout.Key, end *layout.Key, limit int, after Tick) []layout.Record {
	s := o.shelfOf(key)
	s.Lock()
	defer s.Unlock()
	return s.from(key, end, limit, after)
}

func (s *shelf) from(key layout.Key, end *layout.Key, limit int, after Tick) []layout.Record {
	first := firstKeys{from: addedOf(&change{effect: effect{key: key}}), limit: limit, after: after}
	if end != nil {
		first.end = addedOf(&change{effect: effect{key: *end}})
	}
	if len(s.loose) > looseKeys {
		s.tighten()
	}
	for _, r := range s.runs {
		first.takeFrom(r.changes)
	}
	for _, c := range s.loose {
		if first.wants(c) {
			first.take(c)
		}
	}
	records := make([]layout.Record, len(first.taken))
	for i, c := range first.taken {
		records[i].Key = c.key
	}
	return records
}

// firstKeys selects the lowest keys that a scan asked for. Taken ascends, and has no key twice.
type firstKeys struct {
	// end has no change while there is no end. Once there are enough, it is the last that was taken.
	from, end added
	limit     int
	after     Tick
	taken     []added
}

func (f *firstKeys) wants(c added) bool {
	return c.major == f.from.major && byKey(c, f.from) >= 0 && (f.end.change == nil || byKey(c, f.end) < 0)
}

// takeFrom takes what is wanted of a run. Names often come in order, and most runs then lie wholly on one side.
func (f *firstKeys) takeFrom(changes []added) {
	at := 0
	if byKey(changes[len(changes)-1], f.from) < 0 {
		return
	}
	if byKey(changes[0], f.from) < 0 {
		at, _ = slices.BinarySearchFunc(changes, f.from, byKey)
	}
	for ; at < len(changes) && f.wants(changes[at]); at++ {
		f.take(changes[at])
	}
}

func (f *firstKeys) take(c added) {
	if c.tick <= f.after || c.key.Table != f.from.key.Table {
		return
	}
	at, found := slices.BinarySearchFunc(f.taken, c, byKey)
	if !found {
		f.taken = slices.Insert(f.taken[:min(len(f.taken), f.limit-1)], at, c)
	}
	if len(f.taken) == f.limit {
		f.end = f.taken[f.limit-1]
	}
}
