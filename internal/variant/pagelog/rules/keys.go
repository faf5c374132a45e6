package rules

import (
	"encoding/binary"

	"ledgerline/internal/variant/pagelog/text"
)

// The tables of the specification (§2).
const (
	accounts     = 'a'
	gauges       = 'b'
	events       = 'c'
	directories  = 'd'
	entries      = 'e'
	auditPages   = 'f'
	globalTable  = 'g'
	handles      = 'h'
	auditTable   = 'i'
	jobs         = 'j'
	cacheRecords = 'k'
	leases       = 'l'
	moves        = 'm'
	sharedFiles  = 'n'
	orphans      = 'o'
	backlinks    = 'p'
	parents      = 'q'
	retries      = 'r'
	sessions     = 's'
	trash        = 't'
	shares       = 'u'
	arrivals     = 'v'
	watches      = 'w'
	xattrSizes   = 'x'
	xattrValues  = 'y'
	endedFeeds   = 'z'
)

// Tables that are derived from those. They are in memory only, and never among a round's changes.
const (
	// These are read and written like any record, and a Resident stores them.
	locks   = 'K' // inode, lease: the lease's record with deadline 0
	openers = 'O' // inode, a byte that is the handle's write access, session, handle

	// These are among the serial stage's indexes.
	sessionsOfName = 'N' // name as bytes, standing, session. Ended ones are not among them.
	endedSessions  = 'E' // session

	tableCount = 0x80
)

const (
	// FilteredTables are those on disk in which absent keys are looked for.
	FilteredTables = "dejoq"
	// FavouredTables are those on disk that most requests read, the most needed first.
	FavouredTables = "djoq"
	// NodeTables are those whose values are nodes.
	NodeTables = "deno"
	// PinnedTables are whole in memory. Quotas, KeptMoves, KeptArrivals or the number of users bound them, or else only operators add to them.
	PinnedTables = "abghiklmrsuvwz"
	// indexedTables are those from which others are derived.
	indexedTables = "hls"
	// scannedTables are those that are read in order.
	scannedTables = "cdefhjprstwxzKO"
)

var (
	isIndexed = setOf(indexedTables)
	isScanned = setOf(scannedTables)
)

func setOf(tables string) (has [256]bool) {
	for _, table := range []byte(tables) {
		has[table] = true
	}
	return has
}

func isDerived(table byte) bool { return table < accounts }

// scribe makes keys and values.
type scribe struct{ text.Arena }

// key returns a table's byte followed by numbers.
func (s *scribe) key(table byte, numbers ...uint64) string { return s.named(table, "", numbers...) }

// named returns a key that has a name after its numbers.
func (s *scribe) named(table byte, name string, numbers ...uint64) string {
	key := append(s.Begin(), table)
	for _, n := range numbers {
		key = binary.BigEndian.AppendUint64(key, n)
	}
	return s.End(append(key, name...))
}

// under returns the bounds of the keys of a table that begin with a number, and so has each of its things' records.
func (s *scribe) under(table byte, number uint64) (start, end string) {
	start = s.key(table, number)
	if number+1 == 0 {
		return start, endOf(table)
	}
	return start, s.key(table, number+1)
}

// after returns the lowest key above the one given.
func (s *scribe) after(key string) string { return s.End(append(append(s.Begin(), key...), 0)) }

func startOf(table byte) string { return string([]byte{table}) }

func endOf(table byte) string { return startOf(table + 1) }

// numberIn returns a key's first number for 0, and its second for 1.
func numberIn(key string, position int) uint64 { return text.Number(key[1+8*position:]) }

// lastNumberIn returns the number with which a key ends.
func lastNumberIn(key string) uint64 { return text.Number(key[len(key)-8:]) }

// nameIn returns what follows so many numbers in a key.
func nameIn(key string, numbers int) string { return key[1+8*numbers:] }
