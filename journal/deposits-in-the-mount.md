# A deposit is a part until a close says that it is whole

## The problem

A save counted as whole unless a later message denied it, and a mount that is dead or cut off sends none. So a vault locked fragments for years ([J85](bugs/J85-what-a-vault-cannot-tell.md)). An interrupted `cp` was locked too, since Linux closes a killed writer's files like any other's.
The patches on that rule had errors of the opposite kind: an empty file, or one that a second mount had finished, never locked (TH5a, [SD2](bugs/SD2-a-deposit-that-another-mount-finished.md)). [Rules 8](rules-8.md) turn the rule round. This entry is about how the mount uses them. Nothing here was timed.

## When a deposit is whole

| Option | Verdict |
|---|---|
| At the release, which follows the last close | A mount that died just after a successful `close` would leave the file unlocked. Nobody waits for a release. |
| At each `close`, unless `/proc` shows another descriptor | It cannot see one in another process, a socket or another namespace, so the rest would be needed all the same. |
| At each `close`, taken back before the next change, and if no release follows in half a second | Chosen. A write fails if the cell cannot be told. |

`/proc` is asked about mappings, because a linker closes its output before it has written any of it, and no call comes at which to take that back. Such a file is whole at its release.
Wrong guess: that it was enough to say nothing at that close. Another process had closed the same descriptor just before, and its word stood.

`fsync`, an unlock and `syncfs` save a part. That withdraws the promise of a lock after `fsync` alone, which was the very thing that made a part look whole.

## A killed writer

The first trial went by `PF_SIGNALED` in `/proc/PID/stat`. By Linux's source every thread gets that flag when another calls `exit`, so a threaded program that ends with its file open would often have left a part. The mount reads the exit status there instead.

A death counts if it is the opener's or the last writer's, or if nothing has been written yet. A child that has only inherited the descriptor spoils nothing, and a later write goes on with the deposit.
What a killed writer wrote is saved, as on a disk. So the log of a service that `SIGTERM` kills is kept, as a part, which `find --part` and `verify` name.

A process that has only a mapping left closes nothing. It is seen to die if it has pages to hand over, or else by a pidfd, which has the status from Linux 6.15 on.

## Several writers

On one mount the last to close says that the file is whole, unless another has failed or been killed. A writer that comes after that, or has written every byte anew, takes over. One flag on the file was tried first, but it kept a repeated copy unlocked while any bystander had the file open.

Two mounts cannot tell each other that, which was SD2. So a second mount's open waits, and then gives `EBUSY`. The trial waited 2 s. It is now 20 s, so that a copy which is repeated straight after a mount has died outlasts that mount's session.

## Rules 7

| Option | Verdict |
|---|---|
| Keep the former code beside the new | Two mechanisms, and a third for a deposit that the switch falls in. |
| Ask for the rules | The answer can be out of date by the time of the save. |
| Send the same requests in the same order, and leave out a flag that is refused | Chosen. It costs one refused write for each deposit until the switch. |

A save without `Abandon` stands for `Whole`, and so does setting the size that the file has. Rules 7 cannot make a file as a part, but take a blank one for that if its session ends, so the mount only has to say so when a writer gives up.
That let the extra session go, by which a failed blank deposit was closed. Rules 7 let a second mount in, as do rules 8 if that is of release 0.6.0. A writer that gives up then still marks what the other has only patched or extended.

Wrong guess: that this kept all of [SM3](bugs/SM3-a-deposit-of-two-mounts.md)'s fix. Its test passed by a race: the second mount had synced, and its later `close` undid the first's mark. Rules 7 cannot say that another has the file open.
So there an `fsync` of a file that the writer has neither made nor emptied leaves it unmarked, as in 0.6.0, and the `close` says nothing more.

## Any sign of failure leaves a part

A third round of testing locked wrong bytes again ([CLI1](bugs/CLI1-a-resumed-deposit-locked-a-mixture.md), [CLI5](bugs/CLI5-a-killed-openers-mapping-was-locked.md)). Each case was a sign that something later had wiped out.
A part can be finished and a locked file cannot be mended, so `progress.go` now keeps every death until the file is emptied or another writer repeats it. This replaces what the sections above say of a later write, and of the first table's second option.

| Question | Option | Verdict |
|---|---|---|
| Whose death counts? | The opener's and the last writer's, until somebody writes on | It locked the output of `{ a; b; c; }` with a gap where `b` was killed. |
| | Also that of any writer, of any process that has the file mapped, and of any closer while a mapping has new pages | Chosen. |
| Is a close the last? | Wait for the release | A mount that dies just after a successful last close would leave a part. |
| | Look through all of `/proc` | Its cost grows with the machine, at each close. |
| | Look at the opener, the writers, the closer, and their descendants since the open | Chosen. A close that finds a descriptor there says nothing, and the last one or the release does. |
| Who has inherited a mapping? | Read each child's mappings when pages come | A writer may have its memory locked until they are taken. |
| | Watch each child that has run no other program, and drop it at a close that finds no mapping | Chosen. |

Each close of a deposit now reads those processes' descriptors and children in `/proc`, which was not timed. And some whole files stay parts: one whose mapping is shared with workers that a signal ends, as Python's `Pool` does when its block is left, and one whose writer was killed before another wrote on.

## What no program can tell

- Linux sends the same request for every `close`, and names the last only after it has returned. If the other descriptor is out of sight, a mount that dies or is cut off within half a second of the close of a copy leaves what that saved to be locked. Waiting for the release instead would unlock whole files in the same window.
- A program that gives up and closes its file normally, as Python does at Ctrl-C, makes the same calls as one that has finished.
- A writer that `/proc` hides cannot be seen to die.

## Tests

`whole_test.go`, `death_test.go`, `progress_test.go` and `failedsave_test.go` in `internal/front/mount`, most of them under both rules.
