package store

import (
	"encoding/binary"
	"math"

	"ledgerline/internal/variant/pagelog/text"
)

// page holds all the records of one span of keys, and never changes. It is the span's lower bound and a template as strings, the records,
// and the offsets of a few records at which a search may start, in two bytes each and 0 for none. On disk a checksum follows.
//
// A record is twice the number of bytes that its key shares with the one before, the rest of its key as a string, and its value
// as a string. That number is odd if the key has an echo: it differs in one byte and then agrees again, as the backlinks of one
// directory do. The string then begins with the length of the echo, which it leaves out. Values are packed unless the template is empty.
type page string

const (
	restarts = 3
	// minEcho is worth the byte that says so.
	minEcho = 3
)

// cursor passes through the records of a page.
type cursor struct {
	lower string
	unpacker
	rest text.Fields
	// key is empty at the end. It is overwritten by the next.
	key    []byte
	stored string
}

// prefetchEnds and then prefetchRestarts load what open reads first.
func (p page) prefetchEnds() {
	text.Prefetch(string(p[:min(len(p), 64)]))
	text.Prefetch(string(p[len(p)-2*restarts:]))
}

func (p page) prefetchRestarts() {
	for offsets := text.Bytes(string(p[len(p)-2*restarts:])); len(offsets) > 0; offsets = offsets[2:] {
		record := p[binary.LittleEndian.Uint16(offsets):]
		text.Prefetch(string(record[:min(len(record), 32)]))
	}
}

// open moves to the first record whose key is at or above one.
func (c *cursor) open(p page, start string) {
	offsets := text.Bytes(string(p[max(len(p)-2*restarts, 0):]))
	body := text.Fields(p[:len(p)-len(offsets)])
	c.rest = body
	c.lower = c.rest.Text()
	c.reset(c.rest.Text())
	for ; len(offsets) > 0; offsets = offsets[2:] {
		offset := int(binary.LittleEndian.Uint16(offsets))
		if offset == 0 {
			break
		}
		record := body[offset+1:]
		key := record.Text()
		if key > start {
			break
		}
		c.rest = body[offset:]
	}
	text.Prefetch(string(c.rest[:min(len(c.rest), len(p)/(restarts+1))]))
	c.seek(start)
}

// seek goes on from a record that has its whole key. It compares only the keys that differ from the one before
// within the bytes that have matched so far: any other falls short of the start at the same byte as that one did.
func (c *cursor) seek(start string) {
	key, rest := c.key, c.rest
	for matched := 0; rest != ""; {
		var form int
		var suffix, stored string
		form, suffix, stored, rest = nextRecord(rest)
		key = nextKey(key, form, suffix)
		if form/2 > matched {
			continue
		}
		matched = form / 2
		for matched < min(len(key), len(start)) && key[matched] == start[matched] {
			matched++
		}
		if matched == len(start) || matched < len(key) && key[matched] > start[matched] {
			c.key, c.stored, c.rest = key, stored, rest
			return
		}
	}
	c.key, c.rest = key[:0], ""
}

func (c *cursor) next() {
	if c.rest == "" {
		c.key = c.key[:0]
		return
	}
	form, suffix, stored, rest := nextRecord(c.rest)
	c.key, c.stored, c.rest = nextKey(c.key, form, suffix), stored, rest
}

// nextKey overwrites a key with that of the following record.
func nextKey(key []byte, form int, suffix string) []byte {
	shared := form / 2
	if form%2 != 0 {
		key[shared] = suffix[1]
		shared += 1 + int(suffix[0])
		suffix = suffix[2:]
	}
	return append(key[:shared], suffix...)
}

// value returns the value that is stored so in the cursor's page. It may point into the page.
func (c *cursor) value(stored string, arena *text.Arena) string {
	if c.pattern == "" {
		return stored
	}
	return arena.End(c.appendUnpacked(arena.Begin(), stored))
}

func nextRecord(records text.Fields) (form int, suffix, value string, rest text.Fields) {
	s := string(records)
	if len(s) > 2 && s[0]|s[1] < 0x80 && s[2+s[1]] < 0x80 { // nearly always
		valueAt := 3 + int(s[1])
		end := valueAt + int(s[valueAt-1])
		return int(s[0]), s[2 : valueAt-1], s[valueAt:end], records[end:]
	}
	form, suffix, value = int(records.Uint()), records.Text(), records.Text()
	return form, suffix, value, records
}

// fit says how many records a page takes: at most count, and after the first only those that keep it within limitBytes.
type fit struct {
	count, limitBytes int
	// expected is about how many that will be, among which the restarts are spread.
	expected int
}

// appendPage appends a page, and returns how many records it has. Their values need be valid only until the next is asked for.
func appendPage(dst []byte, lower, pattern string, f fit, record func(i int) (key, stored string)) (_ []byte, taken int) {
	start := len(dst)
	dst = text.AppendString(text.AppendString(dst, lower), pattern)
	offsets := make([]byte, 0, 2*restarts)
	stride := f.expected/(restarts+1) + 1
	previous := ""
	for ; taken < f.count; taken++ {
		offset := len(dst) - start
		restart := len(offsets) < 2*restarts && taken == stride*(len(offsets)/2+1) && offset <= math.MaxUint16
		if restart {
			previous = ""
		}
		key, stored := record(taken)
		dst = text.AppendString(appendKey(dst, previous, key), stored)
		if taken > 0 && len(dst)-start+2*restarts > f.limitBytes {
			dst = dst[:start+offset]
			break
		}
		if restart {
			offsets = binary.LittleEndian.AppendUint16(offsets, uint16(offset))
		}
		previous = key
	}
	return append(dst, offsets[:2*restarts]...), taken
}

func appendKey(dst []byte, previous, key string) []byte {
	shared := text.SharedPrefix(previous, key)
	echo := 0
	if shared < len(previous) {
		echo = min(text.SharedPrefix(previous[shared+1:], key[shared+1:]), math.MaxUint8)
	}
	if echo < minEcho {
		return text.AppendString(text.AppendUint(dst, uint64(2*shared)), key[shared:])
	}
	rest := key[shared+1+echo:]
	dst = text.AppendUint(text.AppendUint(dst, uint64(2*shared+1)), uint64(2+len(rest)))
	return append(append(dst, byte(echo), key[shared]), rest...)
}

// part is where some sealed bytes lie in the log. No place is used twice while a store is open.
type part struct {
	segment       fileNumber
	offset, bytes uint32
}

func (p part) position() uint64 { return uint64(p.segment)<<32 | uint64(p.offset) }

func (p part) appendTo(dst []byte) []byte {
	dst = binary.LittleEndian.AppendUint32(dst, uint32(p.segment))
	dst = binary.LittleEndian.AppendUint32(dst, p.offset)
	return text.AppendUint(dst, uint64(p.bytes))
}

func takeWord(fields *text.Fields) uint32 {
	return binary.LittleEndian.Uint32(text.Bytes(fields.Take(4)))
}

// address is where a page lies, and its supplement if it has one.
type address struct {
	part
	supplement part
}

func (a address) isSupplemented() bool { return a.supplement.bytes != 0 }

// newest returns the part that was written last. Its segment lists the page.
func (a address) newest() part {
	if a.isSupplemented() {
		return a.supplement
	}
	return a.part
}

// label is what the index keeps of a page, under the page's upper bound.
type label struct {
	address
	records int
	// hashed counts the keys in the filter, of which some may have been deleted since.
	hashed int
	filter filter
	// supplemented has the keys of the supplement, of which so many are deletions.
	supplemented filter
	deletions    int
}

func (l *label) appendTo(dst []byte) []byte {
	if l.isSupplemented() {
		dst = l.supplement.appendTo(binary.LittleEndian.AppendUint32(dst, supplementMark))
		dst = text.AppendString(text.AppendUint(dst, uint64(l.deletions)), string(l.supplemented))
	}
	dst = l.part.appendTo(dst)
	dst = text.AppendUint(dst, uint64(l.records))
	dst = text.AppendUint(dst, uint64(l.hashed))
	return append(dst, l.filter...)
}

func readLabel(fields text.Fields) (l label) {
	l.segment = fileNumber(takeWord(&fields))
	if l.segment == supplementMark {
		l.supplement = part{fileNumber(takeWord(&fields)), takeWord(&fields), uint32(fields.Uint())}
		l.deletions = int(fields.Uint())
		l.supplemented = filter(fields.Text())
		l.segment = fileNumber(takeWord(&fields))
	}
	l.offset = takeWord(&fields)
	l.bytes = uint32(fields.Uint())
	l.records = int(fields.Uint())
	l.hashed = int(fields.Uint())
	l.filter = filter(fields)
	return l
}

// filter is a Bloom filter of one byte a key, which passes about one absent key in 45.
// Pages of a table in which nobody looks for absent keys have an empty one.
type filter string

const filterProbes = 5

// probe returns the bit that a hash selects, and the hash for the next probe.
func probe(hash uint64, filterBytes int) (bit, next uint64) {
	return (hash >> 32) * uint64(8*filterBytes) >> 32, hash * 0x9e3779b97f4a7c15
}

func addToFilter(bits []byte, hash uint64) {
	for range filterProbes {
		var bit uint64
		bit, hash = probe(hash, len(bits))
		bits[bit/8] |= 1 << (bit % 8)
	}
}

func (f filter) passes(hash uint64) bool {
	for range filterProbes {
		var bit uint64
		bit, hash = probe(hash, len(f))
		if f[bit/8]&(1<<(bit%8)) == 0 {
			return false
		}
	}
	return true
}
