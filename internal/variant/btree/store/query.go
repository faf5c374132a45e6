package store

import (
	"bytes"
	"slices"
	"sync"

	"ledgerline/internal/core/record"
)

// The tables that the store treats in a way of their own (spec/SPEC.md §2).
const (
	directoryTable = 'd'
	pageTable      = 'f'
	backlinkTable  = 'p'
	parentTable    = 'q'
	trashTable     = 't'
)

// isFiltered says whether a key is of a table in which single records are looked up. Those alone
// are in the filters and the caches. The others are read by ranges, or only when the store is opened.
func isFiltered(key []byte) bool {
	switch key[0] {
	case directoryTable, parentTable, 'e', 'j', 'n', 'o', 'x', 'y':
		return true
	}
	return false
}

const (
	// maxRangeBytes is where the answer to a query for a range is cut short.
	maxRangeBytes = 96 << 10
	// fetchBatch bounds the memory of one Fetch. The disk gets no faster with more reads in flight.
	fetchBatch = 256
)

// A Query asks for the record of Key or, if it has an End, for the first records from Key on.
type Query struct {
	Key []byte
	End []byte
	// Limit is the most records of a range that are wanted. Fewer may come.
	Limit int
	// Hint is for one key.
	Hint Hint

	// Value is the answer for one key. It is nil if there is no record.
	Value []byte
	// Records are all those from Key up to but not including Reached, which is above Key and at most End.
	// They are put in the memory that Records has.
	Records record.Batch
	Reached []byte
	// Count is the number of those, and HasStubs says that the value of one begins as a stub does.
	Count    int
	HasStubs bool
	// Passed counts the deleted records that lay among them.
	Passed int
}

// Peek returns a key's value, or nil if it has none, provided that this is known without the disk.
// The value never changes.
func (t *Tree) Peek(key []byte) (value []byte, known bool) { return t.PeekBy(new(Hint), key) }

// PeekBy is Peek for a key that may have been looked for before.
func (t *Tree) PeekBy(h *Hint, key []byte) (value []byte, known bool) {
	if !isFiltered(key) {
		return t.branchBy(h, key).contents.Load().buffered(key, 0)
	}
	hash := t.HashBy(h, key)
	value, known = t.cacheOf(key).get(hash, key)
	if known || key[0] == directoryTable && t.directories.isWhole() {
		return value, true
	}
	c := t.branchBy(h, key).contents.Load()
	value, known = c.buffered(key, hash)
	return value, known || c.layerFor(key, hash, c.depth) < 0
}

// A Hint is what one step of a lookup has worked out about its key, for the next. The zero value knows nothing.
type Hint struct {
	hash uint64
	// branch is the key's in that level.
	level  *level
	branch *branch
}

// HashBy returns the keyed hash of a key, which a hint keeps for the next step.
func (t *Tree) HashBy(h *Hint, key []byte) uint64 {
	if h.hash == 0 {
		h.hash = t.secret.hash(key)
	}
	return h.hash
}

// HintOf returns one that knows the hash of its key.
func HintOf(hash uint64) Hint { return Hint{hash: hash} }

func (t *Tree) branchBy(h *Hint, key []byte) *branch {
	if l := t.level.Load(); l != h.level {
		h.level = l
		h.branch = l.branchAt(key)
	}
	return h.branch
}

// buffered returns a key's value if the leaves have no say in it. The hash counts only for a filtered key.
func (c *contents) buffered(key []byte, hash uint64) (value []byte, known bool) {
	if isFiltered(key) && !c.buffer.filter.mayHold(hash) {
		return nil, c.depth == 0
	}
	position, found := c.buffer.seek(0, key)
	if !found {
		return nil, c.depth == 0
	}
	return valueOf(c.buffer.at(position)), true
}

func valueOf(change record.Change) []byte {
	if change.Deleted {
		return nil
	}
	return change.Value
}

// layerFor returns the highest layer below a given one that may have a key, or -1.
func (c *contents) layerFor(key []byte, hash uint64, above int) int {
	layer := above - 1
	for layer >= 0 && isFiltered(key) && !c.stack[layer].filter.mayHold(hash) {
		layer--
	}
	return layer
}

// descend makes a window one on the next layer that may have a key, and reports whether there is any.
// A window on one key uses only its first span.
func (w *window) descend(key []byte, hash uint64) bool {
	above := w.depth
	if w.spans[0].extent != nil {
		above = slices.Index(w.layers(), w.spans[0].extent)
	}
	w.spans[0] = span{}
	layer := w.layerFor(key, hash, above)
	if layer >= 0 {
		w.spans[0].extent = w.stack[layer]
	}
	return layer >= 0
}

// Fetch answers queries, mostly with one read for each, and all of them in flight together.
func (t *Tree) Fetch(queries []*Query) error {
	for len(queries) > 0 {
		count := min(len(queries), fetchBatch)
		unanswered, err := t.tryFetch(queries[:count])
		if err != nil {
			return err
		}
		queries = queries[count:]
		if len(unanswered) > 0 {
			queries = slices.Concat(unanswered, queries)
		}
	}
	return nil
}

// A fetchRoom has the queries that wait for a read, and their windows. On the stack, it would have to grow in every new goroutine.
type fetchRoom struct {
	queries [fetchBatch]*Query
	windows [fetchBatch]window
}

var fetchRooms = sync.Pool{New: func() any { return new(fetchRoom) }}

func (t *Tree) tryFetch(queries []*Query) (unanswered []*Query, err error) {
	edition := t.edition.Load()
	room := fetchRooms.Get().(*fetchRoom)
	defer fetchRooms.Put(room)
	defer clear(room.queries[:len(queries)])
	windows := room.windows[:len(queries)]
	defer clear(windows)
	open := room.queries[:0]
	for _, q := range queries {
		w := &windows[len(open)]
		if q.End != nil {
			*w = t.windowFrom(q.Key, q.End, q.Limit)
			open = append(open, q)
			continue
		}
		w.contents = t.branchBy(&q.Hint, q.Key).contents.Load()
		value, known := w.buffered(q.Key, t.HashBy(&q.Hint, q.Key))
		if known || !w.descend(q.Key, q.Hint.hash) {
			t.answerKey(q, value, edition)
		} else {
			open = append(open, q)
		}
	}
	for len(open) > 0 && err == nil {
		var stale []*Query
		open, stale, err = t.readOnce(open, windows[:len(open)], edition)
		unanswered = append(unanswered, stale...)
	}
	return unanswered, err
}

// readOnce makes the reads of some queries' windows. Those that must look in a lower layer are moved to the front of both lists.
func (t *Tree) readOnce(queries []*Query, windows []window, edition uint64) (deeper, stale []*Query, err error) {
	warmIndexes(windows)
	for i, q := range queries {
		if s := &windows[i].spans[0]; q.End == nil {
			s.first = s.extent.index.find(q.Key)
			s.end = s.first + 1
		}
	}
	release, err := t.readWindows(windows)
	if err != nil {
		return nil, nil, err
	}
	defer release()
	scratch := rows.Get().(*row)
	defer scratch.release()
	deeper = queries[:0]
	for i, q := range queries {
		w := &windows[i]
		isAnswered := true
		switch {
		case w.isStale():
			stale = append(stale, q)
		case q.End == nil:
			isAnswered, err = t.searchLeaf(q, w, edition, scratch)
		default:
			err = q.answerRange(w)
		}
		if err != nil {
			return nil, nil, err
		}
		if !isAnswered {
			windows[len(deeper)] = *w
			deeper = append(deeper, q)
		}
	}
	return deeper, stale, nil
}

// searchLeaf answers a query for one key, or else moves its window to a lower layer.
func (t *Tree) searchLeaf(q *Query, w *window, edition uint64, scratch *row) (isAnswered bool, err error) {
	t.cacheOf(q.Key).warmForPut(q.Hint.hash, q.Key)
	leaf, err := w.spans[0].leaf(w.spans[0].first)
	if err != nil {
		return false, err
	}
	value, found := scratch.find(leaf, q.Key)
	isAnswered = found || !w.descend(q.Key, q.Hint.hash)
	if isAnswered {
		t.answerKey(q, value, edition)
	}
	return isAnswered, nil
}

func (t *Tree) answerKey(q *Query, value []byte, edition uint64) {
	q.Value = bytes.Clone(value)
	if isFiltered(q.Key) {
		// A batch that has begun since the read may already have passed this key by.
		isCurrent := func() bool { return edition%2 == 0 && t.edition.Load() == edition }
		t.cacheOf(q.Key).putIf(isCurrent, q.Hint.hash, q.Key, value)
	}
}

func (q *Query) answerRange(w *window) error {
	q.Records = slices.Grow(q.Records[:0], min(128*q.Limit, 2*len(w.spans[0].blocks)))
	q.Reached = w.high
	err := w.each(func(r *row) bool {
		if q.Count == q.Limit || len(q.Records) >= maxRangeBytes {
			q.Reached = bytes.Clone(r.key)
			return false
		}
		value := r.value()
		q.Records.Put(r.key, value)
		q.Count++
		q.HasStubs = q.HasStubs || len(value) > 0 && value[0] == 0
		return true
	})
	q.Passed = w.passed
	return err
}

// Scan yields the records from start up to but not including end (nil: no end) from the buffers
// and the disk, past the caches. It gathers the loose changes only if it comes to their tables,
// since the host's audit asks for a little of a range without an end at every checkpoint.
func (t *Tree) Scan(start, end []byte, yield func(key, value []byte) bool) error {
	loose := firstLooseKey(start)
	if loose != nil && (end == nil || bytes.Compare(loose, end) < 0) {
		more, err := t.scanBranches(start, loose, yield)
		if err != nil || !more {
			return err
		}
		t.mu.Lock()
		t.gather()
		t.mu.Unlock()
		start = loose
	}
	_, err := t.scanBranches(start, end, yield)
	return err
}

// scanBranches reads more at a time the longer it goes on. It reports whether yield wants more.
func (t *Tree) scanBranches(start, end []byte, yield func(key, value []byte) bool) (more bool, err error) {
	const firstRecords, maxWindows = 256, 8
	for step := 0; end == nil || bytes.Compare(start, end) < 0; step++ {
		var windows []window
		low := start
		for len(windows) < min(1+step/2, maxWindows) {
			w := t.windowFrom(low, end, firstRecords<<min(4*step, 12))
			windows = append(windows, w)
			low = w.high
			if bytes.Equal(low, end) {
				break
			}
		}
		reached, more, err := t.scanWindows(windows, yield)
		if err != nil || !more {
			return false, err
		}
		start = reached
	}
	return true, nil
}

// scanWindows yields the records of adjacent windows, as far as the first that is stale.
func (t *Tree) scanWindows(windows []window, yield func(key, value []byte) bool) (reached []byte, more bool, err error) {
	release, err := t.readWindows(windows)
	if err != nil {
		return nil, false, err
	}
	defer release()
	more = true
	for _, w := range windows {
		if w.isStale() {
			return w.low, true, nil
		}
		err = w.each(func(r *row) bool {
			more = yield(r.key, r.value())
			return more
		})
		if err != nil || !more {
			return nil, false, err
		}
		reached = w.high
	}
	return reached, reached != nil, nil
}

func (t *Tree) cacheOf(key []byte) *cache {
	if key[0] == directoryTable {
		return t.directories
	}
	return t.others
}

// refreshCaches keeps them true to changes that the buffers have taken.
func (t *Tree) refreshCaches(changes record.Batch) {
	var keys, values [warmBatch][]byte
	var hashes [warmBatch]uint64
	for len(changes) > 0 {
		count := 0
		for count < warmBatch && len(changes) > 0 {
			change, rest, _ := changes.Next()
			changes = rest
			if change.Key[0] == directoryTable || isFiltered(change.Key) && t.others.isInUse.Load() {
				keys[count] = change.Key
				values[count] = valueOf(change)
				hashes[count] = t.secret.hash(change.Key)
				count++
			}
		}
		isCached := t.warmCaches(keys[:count], hashes[:count])
		for i, key := range keys[:count] {
			if isCached[i] {
				t.cacheOf(key).warmForPut(hashes[i], key)
			}
		}
		for i, key := range keys[:count] {
			if key[0] == directoryTable && t.directories.isWhole() {
				t.directories.put(hashes[i], key, values[i])
			} else {
				t.cacheOf(key).update(hashes[i], key, values[i])
			}
		}
	}
}
