# M4: an append by flag after another mount's truncation left a hole

## How it showed

Another mount made an open file shorter. An `RWF_APPEND` then wrote at the former end, even under a lock.

## Cause

The kernel chooses the offset by the size that it remembers, which no notification lowers, and its request is the same as that of a `pwrite`.

## Fix

The caller waits in its system call while the mount answers, and `/proc/THREAD/syscall` shows that call's flags (`append.go`). The mount looks there for a write beyond
the end, or at the end of the contents that the draft began with. An `RWF_APPEND` is then treated as `O_APPEND` is.
If it cannot see the call, as with `io_uring` or a caller outside its PID namespace, a write at the kernel's end of a file that has proved shorter gives `ESTALE`.

## Cost

One read of `/proc` for each such write. A caller that cannot be seen gets `ESTALE` for a plain write at that very offset too, until a `stat`.
If the mount learns of the truncation only at the save, it is the save that gives `ESTALE`.

## Test

`TestAnAppendByFlagFollowsAnotherMountsTruncation`, `TestAnAppendByFlagFollowsATruncationThatItsMountHasNotSeen`, `TestAPlainWriteAtAFormerEndStaysThere` and `TestAWriteThatMayBeAnAppendLeavesNoHole` in `internal/tools/mount`.

## Attacked

A reader of the last change ran the original reproduction, which passes, and the new tests twelve times under the race detector on busy cores.
