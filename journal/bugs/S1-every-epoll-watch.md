# S1. An executor took its user's every epoll watch

## How it showed

Under a warden that is not root it added 29 million watches, and each gateway ended at its next connection. Under root it took 4% of the machine's memory unseen.

## Cause

Linux counts watches by user, and there can be one for each epoll instance and each number that a file has had. Neither was bounded.

## Fix

A life may make 4 epoll instances and 64 copies of descriptors. A filter cannot count, so seccomp puts those two calls to the warden, which answers until a ration is gone.
A plain filter would not do: an instance outlives its descriptor in a thread that waits on it. The other ways to have more files than descriptors are closed too:
`dup`, `poll`, waiting for a lock and a thread with its own table are refused, and an executor that maps a socket is killed.

Of the other limits by user, pipes are refused, and queued signals and timers stop at 4,096. An executor that shares its user leaves an eighth of the user's threads to the trusted nodes.
The unit sets `TasksMax=infinity`, since systemd's default bound on the sum can be as low as 4,915. inotify, keys, message queues and System V objects were refused already.

## Cost

An executor waits for its warden three times as it starts, and never afterwards. The warden has one more thread for each executor. The bound needs Linux 5.19, and is reported as missing otherwise,
as it is when a warden of the last release starts the new launcher. A burst of threads can still make another executor of the same user fail, until the warden's next look. The unit was not run under systemd.

## Test

`TestAnExecutorCannotTakeEveryEpollWatch`, which now also demands that the attempt ends. New attempts in `TestEveryEscapeFails` and `TestHoardingIsNoticed`, and `TestAProgramLeavesTheWardenSomeOfTheirUsersThreads`.

## Attacked

A gateway still ended if `accept` failed for want of a watch, whoever had taken them, and any node did so at its metrics port. Every node's listeners now wait and go on (`TestAShortageOfEpollWatchesEndsNoServer`).

Where a shared user may have few threads, as with the common limit of 4,096, an executor could keep all that its neighbours needed for good, since the warden's bound was higher than the kernel's.
The warden now kills one that has over an eighth of them, or 128 if that is more (`TestAProgramCannotKeepTheThreadsThatOthersOfItsUserNeed`).
**S1a is open:** a burst before the warden's next look (`TestABurstOfThreadsCostsNoOtherProgramOfItsUserItsLife`). Putting `clone` to the warden would stall honest executors whenever it is frozen.

With the warden frozen, executors of all four variants gave a processor profile, a trace, a heap profile and their metrics on 80 connections each, and the cell took a write, under root and under an ordinary user.
By reading, no other allowed call makes an epoll instance or a copy of a descriptor.

A user namespace for each executor would give it its own count of threads. It was not built. The kernel holds the sum of such namespaces only to the warden's own limit, so a liar with copies in several cells could take the eighth that is now left to the trusted nodes.
