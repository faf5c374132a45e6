package model

import (
	"iter"

	"ledgerline/meta"
)

// The tables of the index, which spares the model from searching all records. Those
// whose keys end in the number of a session, lease or watch are sets; the rest count.
const (
	useIndex          = 'u' // quota, name: a name's use
	totalIndex        = 't' // quota
	openIndex         = 'o' // inode: the handles that name it
	writerIndex       = 'w' // inode: those of them with write access
	holderIndex       = 'h' // inode, session: the session's handles that name it
	sessionIndex      = 's' // name, session: those that are not ended
	endedIndex        = 'e' // session
	sessionLeaseIndex = 'l' // session, lease
	inodeLeaseIndex   = 'i' // inode, mode, lease: ordinary leases
	lockIndex         = 'k' // inode, lease
	watchIndex        = 'f' // name, key of the watch record
	slotIndex         = 'c' // slot: those that feeds have
	leasedIndex       = 'D' // directory: its cache leases
	recallIndex       = 'R' // directory, recall
	banIndex          = 'B' // name: its bans
)

func named(table byte, name string) string { return string(encoder{table}.bytes(name)) }

func numbered(prefix string, number uint64) string { return string(encoder(prefix).be64(number)) }

// indexEntries returns what one record adds to the index.
func (s *state) indexEntries(k string, value decoder) map[string]int {
	var entries map[string]int
	uses := func(q quota, name string, amount int) {
		entries = map[string]int{q.useKey(name): amount, q.totalKey(): amount}
	}
	switch k[0] {
	case sessionTable:
		record := decodeSession(value)
		uses(sessions, record.name, 1)
		if record.isEnded() {
			entries[key(endedIndex, numberIn(k, 0))] = 1
		} else {
			entries[numbered(named(sessionIndex, record.name), numberIn(k, 0))] = 1
		}
	case handleTable:
		h := decodeHandle(value)
		uses(handles, s.session(numberIn(k, 0)).name, 1)
		entries[key(openIndex, h.inode)] = 1
		entries[key(holderIndex, h.inode, numberIn(k, 0))] = 1
		if h.access&meta.Write != 0 {
			entries[key(writerIndex, h.inode)] = 1
		}
	case leaseTable:
		l := decodeLease(value)
		uses(leases, s.session(l.session).name, 1)
		entries[key(sessionLeaseIndex, l.session, numberIn(k, 0))] = 1
		if l.space == 0 {
			entries[key(inodeLeaseIndex, l.inode, uint64(l.mode), numberIn(k, 0))] = 1
		} else {
			entries[key(lockIndex, l.inode, numberIn(k, 0))] = 1
		}
	case cacheTable:
		return decodeCacheRecord(value).indexEntries(numberIn(k, 0))
	case retryTable:
		uses(retryUnits, s.session(numberIn(k, 0)).name, 1+len(decodeRetry(value).reply)/meta.RetryUnitBytes)
	case watchTable:
		f := decodeFeed(value)
		uses(watches, f.name, 1)
		entries[named(watchIndex, f.name)+k] = 1
		entries[key(slotIndex, f.slot)] = 1
	case endedFeedTable:
		uses(watches, decodeEndedFeed(value).name, 1)
	}
	return entries
}

func (s *state) addToIndex(k, value string, sign int) {
	for entry, amount := range s.indexEntries(k, decoder(value)) {
		sum := s.indexed(entry) + sign*amount
		if sum == 0 {
			s.index.Delete(entry)
		} else {
			s.index.Set(entry, sum)
		}
	}
}

func (s *state) indexed(key string) int {
	sum, _ := s.index.Get(key)
	return sum
}

// members yields the numbers with which the index's keys of a prefix end, in key order.
// The records must not change meanwhile.
func (s *state) members(prefix string) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for k := range ascend(s.index, prefix, prefix) {
			if !yield(numberIn(k[len(k)-9:], 0)) {
				return
			}
		}
	}
}

// firstMember returns the first of members, or 0.
func (s *state) firstMember(prefix string) uint64 {
	for number := range s.members(prefix) {
		return number
	}
	return 0
}

func (s *state) hasWriter(inode uint64) bool { return s.indexed(key(writerIndex, inode)) > 0 }

func (s *state) isOpen(inode uint64) bool { return s.indexed(key(openIndex, inode)) > 0 }
