package rules

import (
	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

var globalsKey = layout.Globals.Of(0)

// Genesis makes the first three records, if there are none yet (§3).
func Genesis(tx *txn.Tx, clock Clock) {
	if tx.Get(globalsKey) != nil {
		return
	}
	root := layout.Node{
		Type:    meta.TypeDirectory,
		Access:  layout.Access{Mode: sticky | 0o777},
		Inode:   meta.Root,
		Version: meta.Root,
		Ctime:   clock.Now,
		Mtime:   clock.Now,
		Atime:   clock.Now,
	}
	tx.Insert(layout.Directories.Of(0), root.Encode())
	tx.Put(layout.Accounts.Of(meta.Root), layout.Account{}.Encode())
	tx.Put(globalsKey, layout.GlobalValues{Base: meta.Root + 1, LongestTerm: meta.LongestTermSeconds}.Encode())
}

var (
	switchedKey   = layout.Gauge{Kind: meta.GaugeSwitched}.Key()
	switchedAtKey = layout.Gauge{Kind: meta.GaugeSwitchedAt}.Key()
)

// NoteSwitch keeps the wall time and the lease time of the first round that finds none (§3).
func NoteSwitch(tx *txn.Tx, clock Clock) {
	if tx.Settings().Switched == 0 {
		tx.Put(switchedKey, layout.EncodeGauge(max(clock.Now, 1)))
		tx.Put(switchedAtKey, layout.EncodeGauge(int64(clock.LeaseTime)))
	}
}

// Base returns the number of the next write.
func Base(tx *txn.Tx) uint64 { return layout.ParseGlobals(tx.Get(globalsKey)).Base }

// RaiseBase ends a round of so many writes.
func RaiseBase(tx *txn.Tx, writes int) {
	globals := layout.ParseGlobals(tx.Get(globalsKey))
	globals.Base += uint64(writes)
	tx.Put(globalsKey, globals.Encode())
}

// Decide ends the lease, cache record or session of a timer, and returns its key, unless the decision is void (§9).
func Decide(tx *txn.Tx, clock Clock, timer variant.Timer) (ended layout.Key, void bool) {
	if timer.Deadline == 0 {
		return layout.Key{}, true
	}
	key := layout.Leases.Of(timer.ID)
	if layout.ParseLease(tx.Get(key)).Deadline == timer.Deadline {
		tx.Delete(key)
		return key, false
	}
	key = layout.CacheRecords.Of(timer.ID)
	cached := layout.ParseCacheRecord(tx.Get(key))
	if cached.Deadline == timer.Deadline {
		var ban []byte
		if cached.Kind == layout.CacheLease {
			ban = endedCacheLease(tx, clock, cached)
		}
		tx.Put(key, ban)
		return key, false
	}
	key = layout.Sessions.Of(timer.ID)
	session := layout.ParseSession(tx.Get(key))
	if session.Deadline != timer.Deadline {
		return layout.Key{}, true
	}
	endSession(&session)
	tx.Put(key, session.Encode())
	return key, false
}
