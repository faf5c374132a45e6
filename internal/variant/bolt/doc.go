// Package bolt is the variant built on bbolt, ordered trees and a timer heap.
//
// A copy-on-write B+ tree pays a page for every scattered write, so the store
// never updates a record in place. It packs sorted records into segments and
// keeps those in bbolt files that are written once. A sorted sequence of
// segments is a run; newer runs hide older ones, and are merged in the
// background. One more bbolt file, the manifest, names the runs and the mark.
//
//	store.go, view.go        the store, and the set of runs that a reader sees
//	segment.go, builder.go   packed records; run.go strings them together
//	search.go, cursor.go     finding many records at once, and reading runs as one
//	recency.go, clearing.go  which runs a lookup or a listing can skip
//	file.go, manifest.go     what bbolt holds
//	format.go                telling another format from damage
//	residence.go, cache.go   what of that is in memory; window.go reads the rest
//	flush.go, compact.go     the background work; writer.go and removal.go pace it
//
// The machine keeps sessions, leases and handles in ordered trees. It reads the
// namespace through an overlay of its own changes, then the store. Prefetch does
// nearly all of that reading, and leaves what it found for Apply and Read.
//
//	machine.go, start.go              rounds, and taking a seat
//	overlay.go, generation.go         the changes that the store may not have
//	reader.go, names.go               finding a record, and listing some
//	place.go, route.go                finding the directory of a path
//	prefetch.go, nearby.go, warm.go   overlapping the waits for memory
//	hint.go, page.go, stamps.go       answers found earlier, and whether they still hold
//	path.go, inode.go, reads.go       spec/SPEC.md §5 and the reads of §6
//	entries.go, attributes.go         the writes of §6
//	session.go, lease.go, timer.go    §7
//	tree.go, counts.go, heap.go       what holds those
//	purge.go, feed.go, retention.go   §8 to §10
//	parents.go, lock.go               §12
package bolt
