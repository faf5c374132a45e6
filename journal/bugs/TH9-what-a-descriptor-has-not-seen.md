# TH9, TH10 and TH12: a stat or a neighbour's conflict let a descriptor undo a save

## Who found it

Independent testing of the clients and connectors on a8b21141.

## How it showed

Another mount's synced bytes were overwritten with no error: by a write-only descriptor after any `stat` (TH9), by a read-write one after its neighbour's conflict (TH10), and after a `stat` if they had their old value (TH12).

## Cause

Six rules marked bytes as unseen, each at one way of moving on, and by what it had at hand: a view's kept version, the attributes before the call, or the bytes read. A write-only descriptor keeps no version, a draft has none beside it, and no rule read the list of writes.

## Fix

Each handle has a basis: the saved contents up to which its unseen bytes are known (`basis.go`). Only a reckoning, a merge, the mount's own save, an open and a lock move it. A reckoning comes before each new draft and each read. It goes by the list of writes, and compares bytes only after a truncation. Unseen bytes that a draft cuts off are back if it is dropped.

Keeping a version for write-only descriptors too was rejected on paper: an appender's `fstat` would be stale, and TH10 would stay.

## Cost

A read of the list at the first write or read after another mount's save. It replaces a comparison of both versions.

## What remains

A mapping still wrote over an unseen write that changed no byte of its page. That is [SM2](SM2-same-bytes-beside-a-mapping.md).

## Test

`TestNothingThatOthersDoLetsADescriptorUndoASave` in `internal/tools/mount`, seen to fail without the fix.

## Attacked

Syncs, strangers' reads, inherited descriptors and hidden contents gave [RW1 and RW3 to RW6](RW1-what-frees-a-descriptor.md), and a file of holes gave [RW2](RW2-a-rewrite-in-steps.md).
A few hundred random series of calls on two mounts lost no byte, but did not meet those bugs either. A mapping does write over another mount's bytes once its page has been fetched again, which counts as a read.
