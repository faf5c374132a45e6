package rules

import (
	"ledgerline/internal/variant/pagelog/recent"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/store"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// moment is a round's place in history, its two times and its rules.
type moment struct {
	version version
	// last is the last of the history's changes that it takes in.
	last      sequence
	now       int64
	leaseTime uint64
	rules     meta.Rules
	// These repeat their records, for the sake of reads. A plan has none of them.
	leapNumber, moveCount, arrivalCount uint64
	switched                            int64
	switchedAt                          uint64
	recordsOpens                        bool
	// base is above the number of every inode that a view has. It is 0 for the serial stage and for plans, which no cached directory is too new for.
	base uint64
}

func (m *moment) precedes(inode uint64) bool { return m.base != 0 && inode >= m.base }

// isVersion9 reports whether none of version 8's differences (§19) applies.
func (m *moment) isVersion9() bool { return m.rules >= meta.Rules9 }

// reader reads the state for one goroutine: as of a view, as of the write in hand, or for a plan.
// A plan's reader sees rounds pass, and may be told that a record is absent when it is only not at hand.
// So whatever a reader runs must come to an end, without a panic, even where the invariants seem broken.
type reader struct {
	scribe
	moment
	// whole is a version all of whose changes the reader sees.
	whole version

	history  *history
	resident *Resident
	cache    *directoryCache
	recent   *recent.Cache
	disk     *store.Reader
	// touched is nil but in the serial stage.
	touched *touched
	// So is accountless. It has directories that are known to be no volume, which most writes ask of one and no plan has noted.
	accountless map[uint64]bool

	// notes, unless nil, are the plan's for the request in hand. They are added to if planning.
	notes    *notes
	nextNote int
	planning bool
	inquiry
	// party is the scouts that have yet to be sent, and unremembered counts the routes that they have passed over.
	party        []scout
	unremembered int
	// unknown says that the last record seemed absent only because it was not at hand.
	unknown bool
	// lost says that a plan has found no directory where a path needs one.
	lost bool

	// path is the way of the search in hand, and ways is where those that were found are kept.
	path, ways way
	// listed is room for the two halves of a page of entries.
	listed [2][]shelf.Entry
	// windows is room for what scans have read ahead. One may run within another.
	windows []shelf.Entry
	hashes  []uint64
	// passed counts the deleted keys that scans have stepped over.
	passed int
}

// notes are what a plan found for one request.
type notes struct {
	// since is a change that every note has taken in.
	since   sequence
	records []note
	trails  [2]trail
	// passes counts the request's rehearsals, and waiting says that the next is of no use until the disk has been read.
	passes  int
	waiting bool
	// onlyFinds says that the request reads nothing once its path has led to a regular file.
	onlyFinds bool
}

// note is a record's value, or its absence.
type note struct {
	hash       uint64
	key, value string
	// stored says that it came from beneath the history. It then holds for as long as the history has no change to it.
	stored bool
	// unknown says that it has only been asked for.
	unknown bool
}

// maxPrefetchedBytes is as much of a value as is worth loading ahead.
const maxPrefetchedBytes = 256

func (r *reader) consult(n *notes) {
	r.notes = n
	r.nextNote = 0
}

// value returns a record's value, or the empty string if there is none. Only backlinks and large values can be empty.
// A plan is not told until its next pass.
func (r *reader) value(key string) string {
	if !r.planning || !r.disk.Hasty {
		return r.valueNow(key)
	}
	hash := r.cache.mixer.Key(key)
	known := r.noted(key, hash)
	r.unknown = known == nil || known.unknown
	if known != nil {
		return known.value
	}
	r.ask(key, hash)
	return ""
}

// valueNow is value for the directories on a way, of which a plan cannot ask for one before it has the last.
func (r *reader) valueNow(key string) string {
	r.unknown = false
	hash := r.cache.mixer.Key(key)
	if r.touched != nil {
		t := r.touched.find(key, hash)
		if t != nil {
			return t.after.Value
		}
	}
	known := r.noted(key, hash)
	// The serial stage is past every change that a note has taken in.
	trusted := known != nil && !known.unknown && (known.stored || r.touched != nil)
	var since sequence
	if trusted && r.touched != nil {
		since = r.notes.since
	}
	c := r.history.find(key, hash, r.version, since)
	var value string
	switch {
	case c != nil:
		value = c.Value
	case trusted:
		return known.value
	default:
		value = r.storedValue(key, hash)
	}
	if r.planning && known == nil && !r.unknown {
		r.notes.records = append(r.notes.records, note{hash: hash, key: key, value: value, stored: c == nil})
	}
	return value
}

// storedValue is for a table that is not derived, since those are only scanned.
func (r *reader) storedValue(key string, hash uint64) string {
	// A busy record's page is not cached, so whoever has no plan would otherwise wait for the disk.
	if !r.planning {
		sought := [1]recent.Record{{Hash: hash, Key: key}}
		r.recent.Find(sought[:], &r.Arena)
		if sought[0].Found {
			return sought[0].Value
		}
	}
	missed := r.disk.Missed
	r.disk.Missed = false
	value := r.disk.Get(key)
	r.unknown = r.disk.Missed
	r.disk.Missed = r.disk.Missed || missed
	return value
}

// noted looks first where it left off, since records are mostly asked for in the order in which they were noted.
func (r *reader) noted(key string, hash uint64) *note {
	if r.notes == nil {
		return nil
	}
	records := r.notes.records
	for range records {
		if r.nextNote >= len(records) {
			r.nextNote = 0
		}
		n := &records[r.nextNote]
		r.nextNote++
		if n.hash == hash && n.key == key {
			return n
		}
	}
	return nil
}

// maxWindow is the most records that a scan reads ahead of its caller.
const maxWindow = 128

// scan yields the records of one table from start up to but not including end, of which so many are expected to be wanted.
func (r *reader) scan(start, end string, expected int, yield shelf.Yield) {
	if r.touched != nil {
		r.history.births.queue(start[0])
	}
	if r.version == newest {
		// Rounds pass while a plan is made, and it needs the gaps that they leave.
		r.last = sequence(r.history.last.Load())
	}
	base := len(r.windows)
	v := r.beginVoid(start)
	start = r.leap(&v, start)
	more := true
	// A window that falls short has passed deleted records, and the next may have to pass more.
	for least := 1; more && start < end; {
		stored, born, stop := r.readWindow(start, end, min(max(expected, least), maxWindow), expected)
		if stop == "" {
			end = start
			break
		}
		r.amendAll(stored)
		r.amendAll(born)
		for more && len(stored)+len(born) > 0 {
			var next shelf.Entry
			next, stored, born = takeLowest(stored, born)
			if next.Key >= stop {
				break
			}
			if next.Deleted {
				r.passDeleted(&v)
				continue
			}
			r.endVoid(&v, next.Key)
			expected--
			more = yield(next.Key, next.Value)
		}
		clear(r.windows[base:])
		r.windows = r.windows[:base]
		start = r.leap(&v, stop)
		least = min(4*least, maxWindow)
		if start != stop {
			least = 1
		}
	}
	r.endVoid(&v, end)
}

// readWindow returns at most so many of the store's records and deletions, and of the keys that it may lack, as deleted.
// They are all that lie below stop, which is empty if they are not at hand.
func (r *reader) readWindow(start, end string, size, expected int) (stored, born []shelf.Entry, stop string) {
	table := start[0]
	base := len(r.windows)
	keep := func(e shelf.Entry) bool {
		r.windows = append(r.windows, e)
		return len(r.windows)-base < size
	}
	var finished bool
	if isDerived(table) {
		finished = r.resident.derived[table].Scan(start, end, func(key, value string) bool { return keep(shelf.Entry{Key: key, Value: value}) })
	} else {
		finished = r.disk.ScanWithDeleted(start, end, max(expected, size),
			func(key, value string) bool { return keep(shelf.Entry{Key: r.Copy(key), Value: value}) },
			func(key string) bool { return keep(shelf.Entry{Key: key, Deleted: true}) })
	}
	count := len(r.windows) - base
	stop = end
	if !finished && count < size {
		return nil, nil, ""
	}
	if !finished {
		stop = r.after(r.windows[base+count-1].Key)
	}
	r.windows = r.history.births.in(table).Collect(r.windows, start, stop, size)
	born = r.windows[base+count:]
	for i := range born {
		born[i] = shelf.Entry{Key: born[i].Key, Deleted: true}
	}
	if len(born) == size {
		stop = r.after(born[size-1].Key)
	}
	return r.windows[base : base+count], born, stop
}

// takeLowest takes the lowest key from a window.
func takeLowest(stored, born []shelf.Entry) (lowest shelf.Entry, storedRest, bornRest []shelf.Entry) {
	switch {
	case len(born) == 0 || len(stored) > 0 && stored[0].Key < born[0].Key:
		return stored[0], stored[1:], born
	case len(stored) > 0 && stored[0].Key == born[0].Key:
		return stored[0], stored[1:], born[1:]
	}
	return born[0], stored, born[1:]
}

// amendAll turns what the store has under some keys into what the reader should see.
func (r *reader) amendAll(entries []shelf.Entry) {
	r.hashes = r.hashes[:0]
	for i := range entries {
		hash := r.cache.mixer.Key(entries[i].Key)
		text.PrefetchAt(r.history.bucket(hash))
		r.hashes = append(r.hashes, hash)
	}
	for i, hash := range r.hashes {
		var t *touch
		if r.touched != nil {
			t = r.touched.find(entries[i].Key, hash)
		}
		if t != nil {
			entries[i] = t.after
			continue
		}
		c := r.history.find(entries[i].Key, hash, r.version, 0)
		if c != nil {
			entries[i] = c.Entry
		}
	}
}

// collect appends at most limit records.
func (r *reader) collect(dst []shelf.Entry, start, end string, limit int) []shelf.Entry {
	full := len(dst) + limit
	r.scan(start, end, limit, func(key, value string) bool {
		dst = append(dst, shelf.Entry{Key: key, Value: value})
		return len(dst) < full
	})
	return dst
}

// first returns the first record in a span, whose key is empty if there is none.
func (r *reader) first(start, end string) (first shelf.Entry) {
	r.scan(start, end, 1, func(key, value string) bool {
		first = shelf.Entry{Key: key, Value: value}
		return false
	})
	return first
}

func (r *reader) session(id uint64) session { return readSession(r.value(r.key(sessions, id))) }

// isDead reports whether a session's leases stop nobody.
func (r *reader) isDead(session uint64) bool { return r.session(session).standing() == ended }

// keep returns a lasting copy of a way.
func (r *reader) keep(w way) way {
	if cap(r.ways)-len(r.ways) < len(w) {
		r.ways = make(way, 0, max(len(w), 512))
	}
	start := len(r.ways)
	r.ways = append(r.ways, w...)
	return r.ways[start:len(r.ways):len(r.ways)]
}
