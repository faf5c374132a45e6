# The mount against a disk

## The problem

5b613b91 lost data in plain use, although the mount's tests passed. Growing a mapped file zeroed a byte (U20), `: > log` tore later lines (U26),
and a write across a page's end undid another mount's save (U1). Each takes a mix of calls that no test had, so `TestAgainstADisk` in `internal/tools/mount` draws such mixes from a seed.

## The design

Four processes work on one mount, or two on each of two mounts. Four others make the same calls on a local disk. All keep one file open and mapped throughout, so a scene on that file meets
the views and pages that earlier ones have left. A seed plays each scene three times, in a random order. It fixes the calls, but not how they interleave.

| Scene | Calls | What it demands |
|---|---|---|
| `turns` | Writes, appends, mapped writes, `O_TRUNC`, truncations, holes and renames, one at a time under an `flock` | The disk's results |
| `growth` | `ftruncate`, and a mapped write to the new end | The disk's results |
| `stripes` | One mount's processes at once, on their own bytes of shared pages | The disk's results |
| `tails` | The same, while one changes the size | The disk's results |
| `header` | A mapped header under a lock, beside an appender | The disk's file |
| `sums` | All at once lock some bytes and add to them | The disk's results |
| `log` | All append at once. On a lone mount one also empties the log. | Each one's last lines, whole and in order. All of them if nobody emptied it. |
| `unseen` | A write with no lock, after another's save | The disk's results, or `ESTALE` if it would undo another mount's change |
| `replace` | All rename over one name, and read it | One whole file |

A disk has many right answers to `log` and `replace`, so those are judged by a rule. No verdict depends on a time limit. A save gives up after it has been overtaken 64 times,
so no scene lets that many race.

```sh
go test ./internal/tools/mount -run AgainstADisk                                  # seed 1
go test ./internal/tools/mount -run AgainstADisk -disk-seed 2 -disk-seeds 30      # more
go test ./internal/tools/mount -run AgainstADisk -disk-mounts /mnt/a,/mnt/b       # on running mounts
```

Its own mounts are real FUSE mounts of the package's pretend cell. `-disk-mounts` puts it on a real cluster.

## What it finds on 5b613b91

```sh
mkdir ../former && git archive 5b613b91 | tar -x -C ../former
cp internal/tools/mount/disk*_test.go ../former/internal/tools/mount
cd ../former && go test ./internal/tools/mount -run AgainstADisk -disk-seeds 5 -disk-scenes growth
```

| Bug | `-disk-scenes` | Seeds that fail, of 1 to 5 | Seed 1 says |
|---|---|---|---|
| U20 | `growth` | All, on one mount and on two | `4 wrong bytes of 5868, from 818 to 5433: the first is 0x0, and 0x5f on the disk` |
| U26 | `log` | All, on one mount | `a line is torn, missing or out of order before byte 31541 of the log` |
| U1 | `unseen` | All, on two mounts | `process 3 wrote over another mount's change at 24995, and got no ESTALE` |

Seed 5 of `log` also failed on two mounts, which fits U2. A run stops at its first failure, so with no flags it shows U20 on one mount and U1 on two.

## What it finds on 1bceb6ac

`-disk-scenes header` fails on two mounts for each of the seeds 1 to 3: appended and synced bytes are saved as zeros (TD3).
`tails` passed ten seeds, but makes the same kinds of call. Both run by default since [that was fixed](bugs/TD3-zeros-beyond-a-former-end.md).

The other scenes passed every run, on Linux 7.3. The times are from four cores of a shared machine with a load of 100 to 200, with several runs at once.

| Run | Times |
|---|---|
| Seed 1, 12 times | 14 to 44 s |
| Seed 1 under the race detector, 8 times | Under 60 s, but for one of 85 s |
| Seeds 2 to 31 | 23 s each on average |
| Seeds 100 to 103 on two real cells and a SeaweedFS bucket, through 6 kills and 2 pauses of nodes | 49 s |
| Seeds 200 to 203 on three wardens, through one's loss, another's restart and `admit` | 30 s |

In the last two rows the first seed ran on one mount, and the others on two.

## What went wrong

TD3 was first seen by a tight loop of mapped writes beside an appender. `tails` was meant to find it, and did not, so `header` was written after that loop.
A race of that kind needs thousands of writes to the file's last page, which random offsets seldom give.

The test has no large files, no other users and no mapping whose descriptor is closed. `unseen` has no second reader, and so misses TD1.
