package store

import (
	"cmp"
	"slices"

	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/shelf"
	"ledgerline/internal/variant/pagelog/text"
)

// maxReadAhead is the most pages that a scan asks for at once.
const maxReadAhead = 128

// Reader reads records for one goroutine, at the same time as anything else that the store does.
// A record that Apply is changing meanwhile may show either value.
type Reader struct {
	// Hasty makes a read that needs the disk set Missed, and end as if there were no more
	// records. Fetch then gets the pages for all such reads in one batch.
	Hasty  bool
	Missed bool
	// Waits counts the times that a read has waited for the disk.
	Waits int
	// Err is the first failure. Since then, any record may have seemed absent.
	Err error
	// values makes those that do not lie whole in memory.
	values *text.Arena

	store *Store
	// uncached makes a scan read every page from the disk, and keep none.
	uncached bool
	hasher   *keyed.Hasher
	// wanted are the pages that Fetch will read, and tables has the table of each.
	wanted []address
	tables []*table
	// cursor serves Get, and spareKeys scans, of which one may run within another.
	cursor    cursor
	spareKeys [][]byte
}

// NewReader returns a reader that waits for the disk. The values that it returns are valid for as long as an arena's strings.
func (s *Store) NewReader(values *text.Arena) *Reader {
	return &Reader{store: s, hasher: keyed.NewHasher(s.filterKey), values: values}
}

// Get returns the value of a record, or the empty string if there is none.
func (r *Reader) Get(key string) string {
	t := &r.store.tables[key[0]]
	for r.Err == nil {
		at := t.find(key)
		value, a, _ := r.lookBeside(at, key)
		if a == (address{}) {
			return value
		}
		p := at.use()
		if p == "" && r.Hasty {
			r.Missed = true
			r.want(t, a)
			break
		}
		if p == "" {
			p = r.wait(t, []address{a})[0]
		}
		if p != "" {
			value, _ = r.lookIn(p, a, key)
			return value
		}
	}
	return ""
}

// lookBeside returns a record's value if the index can tell. Otherwise it returns the address of its page, and whether its supplement may have it.
func (r *Reader) lookBeside(at slot, key string) (value string, a address, isSupplemented bool) {
	change, changed := at.delta().get(r.store.mixer, key)
	if changed {
		return change.Value, address{}, false
	}
	_, l := at.read()
	if l.records == 0 {
		return "", address{}, false
	}
	if l.filter == "" && l.supplemented == "" {
		return "", l.address, false
	}
	hash := r.hasher.Sum(key)
	isSupplemented = l.supplemented != "" && l.supplemented.passes(hash)
	if !isSupplemented && l.filter != "" && !l.filter.passes(hash) {
		return "", address{}, false
	}
	return "", l.address, isSupplemented
}

// lookIn searches what was read from an address, and says whether the value points into that.
func (r *Reader) lookIn(read page, a address, key string) (value string, isBorrowed bool) {
	p, later := a.split(read)
	change, changed := later.get(key)
	if changed {
		return change.Value, true
	}
	r.cursor.open(p, key)
	if text.Of(r.cursor.key) != key {
		return "", false
	}
	return r.cursor.value(r.cursor.stored, r.values), r.cursor.pattern == ""
}

// Scan yields the records from start up to but not including end, which lie in one table, and returns false if it stopped
// before that. It reads ahead for as many as are expected. A key is valid only until yield returns, and a value as Get's.
func (r *Reader) Scan(start, end string, expected int, yield shelf.Yield) bool {
	return r.ScanWithDeleted(start, end, expected, yield, func(string) bool { return true })
}

// ScanWithDeleted also tells pass of each key that a delta deletes, so that its caller can stop in a long row of them.
func (r *Reader) ScanWithDeleted(start, end string, expected int, yield shelf.Yield, pass func(key string) bool) bool {
	s := pageScan{Reader: r, table: &r.store.tables[start[0]], end: end, expected: expected}
	spare := len(r.spareKeys) - 1
	if spare >= 0 {
		s.cursor.key = r.spareKeys[spare]
		r.spareKeys = r.spareKeys[:spare]
	}
	finished := s.run(start, yield, pass)
	r.spareKeys = append(r.spareKeys, s.cursor.key)
	return finished
}

// Expect has the next Fetch bring the pages that such a scan will probably need. It does not set Missed.
func (r *Reader) Expect(start, end string, expected int) {
	s := pageScan{Reader: r, table: &r.store.tables[start[0]], end: end, expected: expected}
	for _, a := range s.readAhead(start) {
		r.want(s.table, a)
	}
}

// pageScan is one scan's way through the pages of a table.
type pageScan struct {
	*Reader
	table             *table
	end               string
	expected, yielded int
	cursor            cursor
	// addresses and pages are what was read ahead and has not been passed.
	addresses []address
	pages     []page
}

// run asks the index for each page anew, since pages may be replaced meanwhile.
func (s *pageScan) run(start string, yield shelf.Yield, pass func(key string) bool) bool {
	for start < s.end && s.Err == nil {
		at := s.table.find(start)
		upper, l := at.read()
		var p page
		if l.records > 0 {
			var ok bool
			p, ok = s.page(start, at, l.address)
			if !ok {
				return false
			}
			if p == "" {
				continue
			}
		}
		p, later := l.split(p)
		more := s.merge(p, later.from(start), at.delta(), start, yield, pass)
		if !more {
			return false
		}
		start = upper
	}
	return s.Err == nil
}

// merge yields the records of one page as its supplement and its delta amend them.
func (s *pageScan) merge(p page, later supplement, changes delta, start string, yield shelf.Yield, pass func(key string) bool) bool {
	c := &s.cursor
	c.open(p, start)
	if s.expected > 1 {
		text.Prefetch(string(c.rest))
	}
	i, _ := changes.search(0, start)
	for {
		change := shelf.Entry{Key: s.end}
		if i < changes.count() {
			change = changes.at(i)
		}
		switch {
		case later == "" || later.first().Key > change.Key:
			i++
		case later.first().Key == change.Key:
			i++
			later = later.rest()
		default:
			change = later.first()
			later = later.rest()
		}
		stop := min(change.Key, s.end)
		for ; len(c.key) > 0 && text.Of(c.key) < stop; c.next() {
			s.yielded++
			more := yield(text.Of(c.key), c.value(c.stored, s.values))
			if !more {
				return false
			}
		}
		if change.Key >= s.end {
			return true
		}
		if text.Of(c.key) == change.Key {
			c.next()
		}
		var more bool
		if change.Deleted {
			more = pass(change.Key)
		} else {
			s.yielded++
			more = yield(change.Key, change.Value)
		}
		if !more {
			return false
		}
	}
}

// page returns a page, which is empty if it has moved. It returns false if a hasty reader would have to wait.
func (s *pageScan) page(start string, at slot, a address) (page, bool) {
	i := slices.Index(s.addresses, a)
	if i >= 0 {
		s.addresses = s.addresses[i:]
		s.pages = s.pages[i:]
		return s.pages[0], true
	}
	if !s.uncached && at.isCached() {
		return at.use(), true
	}
	addresses := s.readAhead(start)
	if len(addresses) == 0 || addresses[0] != a {
		return "", true
	}
	if s.Hasty {
		s.Missed = true
		s.want(s.table, addresses...)
		return "", false
	}
	s.addresses = addresses
	s.pages = s.wait(s.table, addresses)
	return s.pages[0], true
}

// readAhead returns the pages from the one that holds a key on that the scan will probably reach, and have to read.
func (s *pageScan) readAhead(start string) (addresses []address) {
	needed := s.expected - s.yielded
	if needed <= 0 {
		needed = s.yielded
	}
	// A scan begins somewhere inside its first page.
	halve := s.yielded == 0
	s.table.index.Load().each(start, func(at slot) bool {
		upper, l := at.read()
		if l.records > 0 && (s.uncached || !at.isCached()) {
			addresses = append(addresses, l.address)
		}
		if halve {
			l.records /= 2
			halve = false
		}
		needed -= l.records
		return needed > 0 && upper < s.end && len(addresses) < maxReadAhead
	})
	return addresses
}

func (r *Reader) want(t *table, addresses ...address) {
	for _, a := range addresses {
		r.wanted = append(r.wanted, a)
		r.tables = append(r.tables, t)
	}
}

// wait reads pages at once. One is empty if it has moved.
func (r *Reader) wait(t *table, addresses []address) []page {
	r.Waits++
	pages, err := r.store.segments.read(addresses)
	if err != nil {
		r.Err = cmp.Or(r.Err, err)
		return make([]page, len(addresses))
	}
	for i, p := range pages {
		if p != "" && !r.uncached {
			t.keep(addresses[i], p)
		}
	}
	return pages
}
