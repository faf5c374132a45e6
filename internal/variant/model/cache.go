package model

import (
	"encoding/binary"
	"slices"

	"ledgerline/meta"
)

// This file is §21, "Cache leases".

// The kinds of cache record.
const (
	cacheLeaseKind = iota + 1
	recallKind
	banKind
)

type cacheRecord struct {
	kind        byte
	deadline    uint64
	name        string
	directories []uint64
}

func decodeCacheRecord(d decoder) cacheRecord {
	c := cacheRecord{kind: d.byte(), deadline: d.uint(), name: d.bytes()}
	for d != "" {
		c.directories = append(c.directories, d.uint())
	}
	return c
}

func (c cacheRecord) encode() encoder {
	e := encoder{}.byte(c.kind).uint(c.deadline).bytes(c.name)
	for _, directory := range c.directories {
		e = e.uint(directory)
	}
	return e
}

// indexEntries returns what the record of this number adds to the index.
func (c cacheRecord) indexEntries(number uint64) map[string]int {
	switch c.kind {
	case cacheLeaseKind:
		return map[string]int{cacheLeases.useKey(c.name): 1, cacheLeases.totalKey(): 1, key(leasedIndex, c.directories[0]): 1}
	case banKind:
		return map[string]int{named(banIndex, c.name): 1}
	}
	entries := map[string]int{}
	for _, directory := range c.directories {
		entries[key(recallIndex, directory, number)] = 1
	}
	return entries
}

// cacheRecord returns one of kind 0 if there is none.
func (s *state) cacheRecord(number uint64) cacheRecord {
	c, _ := read(s, key(cacheTable, number), decodeCacheRecord)
	return c
}

func (s *state) recallOf(directory uint64) uint64  { return s.firstMember(key(recallIndex, directory)) }
func (s *state) isContended(directory uint64) bool { return s.recallOf(directory) != 0 }
func (s *state) isLeased(directory uint64) bool    { return s.indexed(key(leasedIndex, directory)) > 0 }
func (s *state) isBanned(name string) bool         { return s.indexed(named(banIndex, name)) > 0 }

func (s *state) isRenewable(number uint64) bool {
	c := s.cacheRecord(number)
	return !s.isContended(c.directories[0]) && !s.isBanned(c.name) && number >= s.globals().leap
}

func (r *request) holdsCacheLease(number uint64) bool {
	c := r.cacheRecord(number)
	return c.kind == cacheLeaseKind && c.name == r.Caller.Name
}

func (s *state) isLate(lease cacheRecord) bool {
	recall := s.cacheRecord(s.recallOf(lease.directories[0]))
	return recall.kind == recallKind && recall.deadline+meta.RecallMillis <= s.leaseTime+meta.ContendedMillis
}

// endCacheRecord ends a cache lease, or deletes a recall or a ban.
func (s *state) endCacheRecord(number uint64) {
	c := s.cacheRecord(number)
	if c.kind == cacheLeaseKind && s.isLate(c) && !s.isBanned(c.name) {
		s.put(key(cacheTable, number), cacheRecord{banKind, s.leaseTime + meta.BanMillis, c.name, nil}.encode())
		return
	}
	s.delete(key(cacheTable, number))
}

func (r *request) cache() meta.Code {
	subject, code := r.subject()
	switch {
	case code != meta.OK:
		return code
	case !subject.isDirectory():
		return meta.NotDirectory
	case subject.isOrphan():
		return meta.NotFound
	case !r.may(searchBit, subject):
		return meta.AccessDenied
	case r.isContended(subject.number):
		return meta.Conflict
	case r.isBanned(r.Caller.Name) || r.isOutOf(cacheLeases):
		return meta.NoSpace
	}
	r.grantCacheLease(subject)
	r.replyVault(subject.inside())
	return meta.OK
}

func (r *request) grantCacheLease(directory *inode) {
	c := cacheRecord{cacheLeaseKind, r.deadlineFor(uint64(r.TTL)), r.Caller.Name, []uint64{directory.number}}
	r.put(key(cacheTable, r.number), c.encode())
	r.reply = r.section(cacheTag).uint(r.number).uint(directory.number).bytes(r.attributes(directory))
}

func (r *request) listedLeases() (numbers []uint64) {
	for encoded := range slices.Chunk([]byte(r.Value), 8) {
		numbers = append(numbers, binary.BigEndian.Uint64(encoded))
	}
	return numbers
}

func (r *request) renewCache() meta.Code {
	numbers := r.listedLeases()
	renewed := make([]byte, len(numbers))
	for i, number := range numbers {
		if r.holdsCacheLease(number) && r.isRenewable(number) {
			c := r.cacheRecord(number)
			c.deadline = max(c.deadline, r.deadlineFor(uint64(r.TTL)))
			r.put(key(cacheTable, number), c.encode())
			renewed[i] = 1
		}
	}
	r.reply = r.section(valueTag).bytes(string(renewed))
	return meta.OK
}

func (r *request) releaseCache() meta.Code {
	for _, number := range r.listedLeases() {
		if r.holdsCacheLease(number) {
			r.endCacheRecord(number)
		}
	}
	return meta.OK
}

// disturb notes that the write changes an inode, which is given as it was before.
func (r *request) disturb(i *inode) {
	switch {
	case i.isOrphan():
	case i.isDirectory():
		r.disturbed = append(r.disturbed, i.number)
	case i.nlink() == 1:
		r.disturbed = append(r.disturbed, i.directory.number)
	}
}

// passCacheLeases follows the effects of a write that nothing else refuses. If it refuses, all must be undone.
func (r *request) passCacheLeases() meta.Code {
	var next *inode // the directory of the successor
	if r.holdsCacheLease(r.Cached) {
		if r.isRenewable(r.Cached) {
			next = r.inode(r.cacheRecord(r.Cached).directories[0])
		}
		r.endCacheRecord(r.Cached)
	}
	if slices.ContainsFunc(r.disturbed, r.isLeased) {
		return meta.Cached
	}
	if next != nil && !next.isOrphan() {
		r.grantCacheLease(next)
	}
	return meta.OK
}

// recall is the effect of the refusal CACHED.
func (r *request) recall() {
	directories := slices.Compact(slices.Sorted(slices.Values(r.disturbed)))
	directories = slices.DeleteFunc(directories, r.isContended)
	if len(directories) > 0 {
		r.put(key(cacheTable, r.number), cacheRecord{recallKind, r.leaseTime + meta.ContendedMillis, "", directories}.encode())
	}
}

// Leased returns the directories that have a cache lease.
func (m *Machine) Leased() []uint64 { return slices.Collect(m.members(key(leasedIndex))) }

func (a *audit) checkCacheRecords() {
	for k, value := range a.scan(key(cacheTable)) {
		a.expect(k)
		number := numberIn(k, 0)
		isOwn := !a.has(key(leaseTable, number)) && !a.has(key(sessionTable, number))
		a.require(number < a.base && isOwn, "cache record %d has a number that is not its own", number)
		c := decodeCacheRecord(decoder(value))
		a.require(a.indexed(named(banIndex, c.name)) <= 1, "%q has two bans", c.name)
		for _, directory := range c.directories {
			i := a.inodes[directory]
			a.require(c.kind != cacheLeaseKind || i != nil && i.isDirectory() && !i.isOrphan(), "cache lease %d has no directory", number)
			a.require(c.kind != recallKind || a.recallOf(directory) == number, "directory %d is in two recalls", directory)
		}
	}
}
