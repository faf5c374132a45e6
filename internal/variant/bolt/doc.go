// Package bolt is the variant built on bbolt, ordered trees and a timer heap.
//
// A copy-on-write B+ tree pays a page for every scattered write, so the store
// never updates a record in place. It packs sorted records into segments and
// keeps those in bbolt files that are written once. A sorted sequence of
// segments is a run; newer runs hide older ones, and are merged in the
// background. One more bbolt file, the manifest, names the runs and the mark.
//
//	store.go, view.go     the store, and the set of runs that a reader sees
//	segment.go, run.go    packed records; cursor.go reads many runs as one
//	file.go, manifest.go  what bbolt holds
//	residence.go          what of that is in memory; window.go reads the rest
//	flush.go, compact.go  the background work
//
// The machine keeps sessions, leases and handles in ordered trees. It reads the
// namespace through a cache, then an overlay of its own changes, then the store.
//
//	machine.go, start.go              rounds, and taking a seat
//	reader.go, cache.go, overlay.go   finding a record; route.go, a directory
//	batch.go, prefetch.go, touch.go   overlapping the waits for memory
//	descent.go                        the same, for routes that are not cached
//	hint.go, page.go, stamps.go       answers found earlier, and whether they still hold
//	path.go, inode.go, reads.go       spec/SPEC.md §5 and the reads of §6
//	entries.go, attributes.go         the writes of §6
//	session.go, lease.go, timer.go    §7
//	tree.go, counts.go, heap.go       what holds those
//	purge.go, feed.go, retention.go   §8 to §10
package bolt
