# What a view was shown

## The problem

Testing of 0.5.0 found a dozen ways in which the mount saved other bytes than were written, or dropped sound writes. They had four causes. The mount stored in the kernel's pages. It took one request for one write.
It forgot what a view had been shown. And a draft hid the newest version. Each got one mechanism. `lastByte`, `growKernel`, `lowerSizeFor`, `left`, `mayWriteBack`, `checkSeen` and the outdated extent are gone.

## Giving the kernel a size (`size.go`)

| Option | Result |
|---|---|
| Store the last byte | [U20](bugs/U20-a-stored-byte.md). |
| Store no bytes | Tried in an earlier trial on Linux 7.3, where seven tests failed. |
| Have the kernel ask, and look whether it took the answer | Chosen. |

Wrong guess: that an append which lands below the kernel's offset could wait for the next `stat`. Each such append waits 20 ms for its own page. With appenders taking turns, 900 lines took 11 s. With the size given at once they took 0.5 s.

## Keeping a write whole (`writing.go`)

| Option | Result |
|---|---|
| `FOPEN_DIRECT_IO` for appenders | The earlier trial passed both reproductions. But long writes are still split, and so are those of a read-write appender on Linux 6.1. It would need the next option too. |
| Wait until the write is known to have ended | Chosen, alone. It is the same on every kernel. |
| Wait only after a request that ends with a page | Not built. The kernel also ends a request where it could not copy from the caller. |

A waiter waits for the write's end, and not for the inode's lock, whose holder may be an `fsync` that needs the waiter's page.

## What a mapping has changed (`mapped.go`)

| Option | Result |
|---|---|
| Keep the former copies of the file | Not built. Every place that replaces or changes the scratch copy would need a case, and a large file's old version may be collected. |
| Keep each page in `$TMPDIR` | Not built. A large file need not fit there. |
| Keep each page in memory, and have the kernel drop the oldest | Chosen. |

With a bound of 256 MiB, reading 1 GiB of holes through a read-write descriptor took 0.9 to 1.6 s, against 0.6 to 1.8 s before, and the mount's peak memory was 657 MiB, against 46 MiB. So the bound is 128 MiB.
With that, filling a mapping of 1.5 GiB twice still peaked at 742 MiB.
Sixty small files took 1.1 to 1.3 s, against 0.8 to 1.5 s. These are three runs each, in turns, on four cores of an overloaded machine.

Wrong guess: that merging by bytes is always better. `TestMappings` demands a conflict for one page with no lock, and is right: a byte that is given its old value looks untouched, so two machines' writes to one record could be mixed.

## What a descriptor has seen (`seen.go`)

Pages come and go, but a program's own buffer stays. So plain writes are judged by ranges that each handle keeps, and not by the remembered pages. At first any read of the view cleared them, so a `cat` let a stale write through.

## Linux 6.1

The tests also ran on Debian's 6.1.0-61, emulated. One hung at first: a close locks the inode there, and a thread apart closes its copies of the test's own descriptors. Only a process that uses its own mount meets that (`apart_test.go`).
`TestCollectionBesideWritersAndRenames` hangs there, on 5b613b91 too: the shell that the mount starts closes its copies of the test's descriptors, while the thread that started it is still held.
