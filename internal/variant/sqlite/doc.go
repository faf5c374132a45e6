// Package sqlite is the variant that keeps its records in SQLite, its working
// set in slabs and radix trees, and its timers in a deadline index.
//
// # The store
//
// SQLite is slow to change rows in place and quick to append them, so no row is
// ever changed. The key space is divided into shelves, and a shelf is a short
// stack of runs. A run is a SQLite database that is written once, and whose rows
// are page-sized blocks of sorted records. Checkpoints wait in memory as drafts.
// Four times a minute a flush gives each shelf that they touch a new run, in small
// steps with rests between. One transaction on the catalog then names the runs in
// force and their checkpoint.
// The short-lived tables stay resident in memory, and a flush saves them whole.
// Lookups and listings go through a cache of blocks, which a standby keeps warm too.
//
// # The machine
//
// Sessions, handles, leases and retry records live wholly in memory. Changes to
// inodes, entries, xattrs and events go to one cache, which pins what the store does
// not yet have. Radix trees keep the unstored names in order, for listings.
// Resolved paths and pages of listings are cached too, and checked on each use
// against a log of when inodes last changed.
//
// Most of the machine's time would go to waiting for memory. So Prefetch resolves
// many paths a step at a time, straight from the cached blocks, and leaves each call
// a finding that Apply or Read need only check.
package sqlite
