# S12, L9. An executor kept the warden's lock, or gave it away

## How it showed

One that outlived a killed warden kept every later warden out. One that unlocked its descriptor let a second warden into a running cell's folders.

## Cause

Every node inherited the locked file. An executor could also shed the signal that ends it with its warden, by executing its program again from another thread.

## Fix

Executors do not inherit the lock. seccomp allows `execve` only with a secret of 128 bits, which is gone with the launcher's memory.
The lock also made a new warden wait for the old executors to die. So the warden notes each executor's process in `lives/CELL/NODE`, and the next kills and awaits those before it does anything else.
A process is known by its number, its age, the boot and the lock's inode, so a copy of the folder kills nothing.

## Cost

A new folder, `lives/`, which an older warden ignores. An executor is not started while its record cannot be written. Executors that a warden of the last release started still hold its lock.

## Test

`TestAnExecutorHasNoShareInTheWardensLock`, `TestAWardenEndsTheExecutorsOfTheLastAndNoOtherProcess`, and "execute a program" in `TestEveryEscapeFails`.

## Attacked

No way round was found. By reading: Landlock keeps an executor from opening the lock; no allowed call clears the signal at its parent's death, which outlasts the first thread; and a record from before a power cut kills nothing, since it names the boot.
A warden of the last release resumed a cell whose newer warden had been killed.
