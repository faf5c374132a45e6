package model

import (
	"iter"
	"strings"

	"github.com/tidwall/btree"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

// state is the abstract state of §2. The records are the truth, except that
// the globals are written back only at the end of a round. The other fields
// follow from the records, and only index changes them.
type state struct {
	records *btree.Map[string, string]
	globals globals
	changes record.Batch // of the round being applied

	tableSize      [256]int
	sessionHandles tally
	sessionLeases  tally
	inodeHandles   tally
	inodeLeases    tally             // without locks
	inodeExclusive tally             // likewise
	inodeLocks     btree.Set[string] // an inode's key, then the key of its lock
	leaseOwners    btree.Set[string] // a session's key, then the key of its lease
	timers         timers
}

// tally counts something for each session or inode, and holds no zeros.
type tally map[uint64]int

func (t *tally) add(number uint64, delta int) {
	if *t == nil {
		*t = tally{}
	}
	if (*t)[number] += delta; (*t)[number] == 0 {
		delete(*t, number)
	}
}

func (s *state) get(key string) (decoder, bool) {
	value, ok := s.records.Get(key)
	return decoder(value), ok
}

func (s *state) put(key string, value encoder) {
	added := string(value)
	old, replaced := s.records.Set(key, added)
	if replaced {
		s.index(key, decoder(old), -1)
	}
	s.index(key, decoder(added), +1)
	s.changes.Put([]byte(key), value)
}

func (s *state) delete(key string) {
	old, _ := s.records.Delete(key)
	s.index(key, decoder(old), -1)
	s.changes.Delete([]byte(key))
}

// scan yields the records that have the prefix, from prefix+from on. The state
// must not change meanwhile.
func (s *state) scan(prefix, from string) iter.Seq2[string, decoder] {
	return func(yield func(string, decoder) bool) {
		s.records.Ascend(prefix+from, func(key, value string) bool {
			return strings.HasPrefix(key, prefix) && yield(key, decoder(value))
		})
	}
}

// keys returns the keys that have the prefix, for a loop that changes them.
func (s *state) keys(prefix string) (keys []string) {
	for key := range s.scan(prefix, "") {
		keys = append(keys, key)
	}
	return keys
}

// index accounts for a record that has come (delta +1) or gone (-1).
func (s *state) index(recordKey string, value decoder, delta int) {
	s.tableSize[recordKey[0]] += delta
	switch recordKey[0] {
	case handleTable:
		s.sessionHandles.add(numberOf(recordKey), delta)
		s.inodeHandles.add(decodeHandle(value).inode, delta)
	case sessionTable:
		s.timers.note(variant.Timer{ID: numberOf(recordKey), Deadline: decodeSession(value).deadline}, delta)
	case leaseTable:
		l := decodeLease(value)
		s.timers.note(variant.Timer{ID: numberOf(recordKey), Deadline: l.deadline}, delta)
		s.sessionLeases.add(l.session, delta)
		adjust(&s.leaseOwners, key(sessionTable, l.session)+recordKey, delta)
		if l.space != 0 {
			adjust(&s.inodeLocks, key(inodeTable, l.inode)+recordKey, delta)
			return
		}
		s.inodeLeases.add(l.inode, delta)
		if l.mode == meta.Exclusive {
			s.inodeExclusive.add(l.inode, delta)
		}
	}
}

// adjust adds a member that has come, or removes one that has gone.
func adjust(set *btree.Set[string], member string, delta int) {
	if delta > 0 {
		set.Insert(member)
	} else {
		set.Delete(member)
	}
}

// leaseKeys returns the keys of a session's leases.
func (s *state) leaseKeys(session uint64) []string {
	return leasesUnder(&s.leaseOwners, key(sessionTable, session))
}

// lockKeys returns the keys of an inode's locks, ascending.
func (s *state) lockKeys(inode uint64) []string {
	return leasesUnder(&s.inodeLocks, key(inodeTable, inode))
}

func leasesUnder(set *btree.Set[string], prefix string) (keys []string) {
	set.Ascend(prefix, func(member string) bool {
		leaseKey, ok := strings.CutPrefix(member, prefix)
		if ok {
			keys = append(keys, leaseKey)
		}
		return ok
	})
	return keys
}

// inode returns nil if there is no such inode.
func (s *state) inode(number uint64) *inode {
	value, ok := s.get(key(inodeTable, number))
	if !ok {
		return nil
	}
	i := new(inode)
	if err := i.Decode(number, string(value)); err != nil {
		panic(err)
	}
	return i
}

func (s *state) putInode(i *inode) { s.put(key(inodeTable, i.Inode), encodeInode(i)) }

// child returns the inode of a directory's entry, or nil if it has none.
func (s *state) child(directory *inode, name string) *inode {
	value, ok := s.get(entryKey(directory.Inode, name))
	if !ok {
		return nil
	}
	return s.inode(value.uint())
}

func (s *state) session(number uint64) (session, bool) {
	if value, ok := s.get(key(sessionTable, number)); ok {
		return decodeSession(value), true
	}
	return session{}, false
}

func (s *state) lease(number uint64) (lease, bool) {
	if value, ok := s.get(key(leaseTable, number)); ok {
		return decodeLease(value), true
	}
	return lease{}, false
}

// ancestry yields the directory with this number, its parent, and so on. It
// ends after the root, or after yielding nil for one that does not exist.
func (s *state) ancestry(number uint64) iter.Seq2[int, *inode] {
	return func(yield func(visit int, directory *inode) bool) {
		for visit, next := 1, number; ; visit++ {
			directory := s.inode(next)
			if !yield(visit, directory) || directory == nil || next == meta.Root {
				return
			}
			next = directory.Parent
		}
	}
}
