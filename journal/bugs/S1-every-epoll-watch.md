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
