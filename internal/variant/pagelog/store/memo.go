package store

import (
	"encoding/binary"
	"strings"
	"sync/atomic"

	"ledgerline/internal/variant/pagelog/text"
)

// memo keeps single records of pages that are not cached. A popular file seldom has popular neighbours, so this holds forty times
// as many of them as pages would. A record is kept under the address of its page, which never changes, so nothing goes stale.
type memo []memoSet

// memoSet fills one line of the processor's cache. Races may leave a tag beside another's record, which costs only a miss.
type memoSet struct {
	// records are each a page's position, the key's length, the key and the value.
	records [memoWays]text.Atomic
	// tags have hashes of those, and the bit memoUsed.
	tags [memoWays]atomic.Uint32
	// missed has the tags of some that were lately read and not kept. Most are never wanted again.
	missed [memoWays]atomic.Uint32
}

const (
	memoWays = 4
	memoUsed = 1
	// A record usually takes memoRecordBytes, and is not kept if it would take more than maxMemoRecordBytes.
	memoRecordBytes    = 144
	maxMemoRecordBytes = 256
	memoHeaderBytes    = 8 + 1
	maxMemoBytes       = 128 << 20
)

func newMemo(capacityBytes int64) memo {
	return make(memo, min(capacityBytes, maxMemoBytes)/memoRecordBytes/memoWays+1)
}

func (m memo) set(hash uint64) *memoSet { return &m[(hash>>32)*uint64(len(m))>>32] }

func memoTag(hash uint64) uint32 { return uint32(hash) &^ memoUsed }

// likely returns the record that probably has a hash, or nil, and counts a use.
func (s *memoSet) likely(hash uint64) *text.Atomic {
	for i := range s.tags {
		tag := s.tags[i].Load()
		if tag&^memoUsed != memoTag(hash) {
			continue
		}
		if tag&memoUsed == 0 {
			s.tags[i].Or(memoUsed)
		}
		return &s.records[i]
	}
	return nil
}

func memoHeader(a address, key string) (header [memoHeaderBytes]byte) {
	binary.LittleEndian.PutUint64(header[:], a.position())
	header[8] = byte(len(key))
	return header
}

// recall returns the value in a kept record, if that is the one wanted.
func recall(record string, a address, key string) (value string, ok bool) {
	header := memoHeader(a, key)
	record, ok = strings.CutPrefix(record, text.Of(header[:]))
	if !ok {
		return "", false
	}
	return strings.CutPrefix(record, key)
}

// offer keeps a record that has been read twice in a short time, in place of one that has not been used since it was last passed.
// It reports whether it did.
func (s *memoSet) offer(hash uint64, a address, key, value string) bool {
	tag := memoTag(hash)
	first := int(tag >> 1 % memoWays)
	if memoHeaderBytes+len(key)+len(value) > maxMemoRecordBytes || s.missed[first].Swap(tag) != tag {
		return false
	}
	victim := first
	for range memoWays {
		if s.tags[victim].And(^uint32(memoUsed))&memoUsed == 0 {
			break
		}
		victim = (victim + 1) % memoWays
	}
	header := memoHeader(a, key)
	s.records[victim].Store(header[:], text.Bytes(key), text.Bytes(value))
	s.tags[victim].Store(tag | memoUsed)
	return true
}
