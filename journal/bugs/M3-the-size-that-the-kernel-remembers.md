# M3 and M4: the size that the kernel remembers

## How it showed

Another mount made an open file longer, and this one then took a lock, or opened it with `--cache`.

- M3: a mapping's write beyond the former end was lost, although `msync`, the unlock and `close` succeeded.
- M4: an append was cached over the other mount's record, `RWF_APPEND` overwrote that record, and `sendfile` stopped short.

## Cause

The mount only marked the kernel's attributes as out of date. For appends, `sendfile` and writing back pages the kernel goes by the size that it has, without asking.

## Fix

`kernel.go` keeps a lower bound of the kernel's size. Whenever an open, a lock, a save or a write leaves the file longer than that, the mount puts
the true last byte in the kernel's cache (`NOTIFY_STORE`), which raises the size. A reply with attributes never raises the bound, since the kernel
ignores one that was overtaken.

An append that lands elsewhere than the kernel thought has the pages dropped, and until then no mapping's write is accepted. A plain write at the end
that the kernel was last shown gives `ESTALE` if the file has proved longer, since it may be an `RWF_APPEND`.

## What remains

No notification lowers the kernel's size. [M4](M4-an-append-after-a-truncation.md) tells how an append by flag is put right all the same.

The kernel's cache cannot be changed under the mount's own lock. If a mapping changes the file's last byte in the microseconds between the mount's
reading and storing it, that change is undone. This is reasoned, and was not seen. It was later, and the store is gone ([U20](U20-a-stored-byte.md)).

## Cost

An open or a lock that finds a longer file fetches it at once, and not at the first read, so it is that call which fails if the store does. A write that
has the kernel's pages dropped waits for up to 20 ms. That is every append after another mount's truncation, until the next `stat`.

## Test

`kernel_test.go` in `internal/tools/mount`. Each of its tests fails without the fix. The last has three mounts mix mappings and both kinds of append under locks, beside readers.

## Attacked

Broken, and mended. With no lock, a `stat` that was answered while an `RWF_APPEND` was on its way hid the former end, and the append overwrote the other
mount's record: 7 of 729 confirmed records were lost in four seconds. Each handle now remembers the last 64 such ends, until a write, a lock or its own `fsync`.
The same run then lost none of 618. The cost is that a `pwrite` at exactly such an end gives `ESTALE` once, even after a `stat`. `TestAStatLetsNoAppendByFlagOverwrite` shows it.
By reading, the race remains for an append with no lock while another process on its machine takes one.

On one mount, some 8,600 rounds of growing a file and changing its last byte through a mapping, beside stats and readers, lost nothing and did not hang.

A third reader read the later change, and broke it (M4a). A refused write forgets the former ends, though the kernel learns the size only after that write is answered. An append behind it then overwrote the other mount's record in 29 of 300 rounds. The ends are now kept until a write has seen the kernel told, and none of 300 lost one. `TestAnAppendByFlagBehindARefusedOneOverwritesNothing` fails without that.
The cost is that a `pwrite` at such an end may give `ESTALE` more than once. `TestAStatLetsNoAppendByFlagOverwrite` demanded that its second try pass, which is what let the append through.

The race with a lock was closed with [one kernel inode for each version](../an-inode-for-each-version.md).
