# Containing an executor

**The problem.** An executor ran as the warden's user, so a backdoor in one variant could read the authority's
key, write the other seats' folders and reach their profiling ports. The hostile test program, run free, does
all that. The cure had to come before the variant's `init` functions, keep the process's ID, cost the hot path
nothing, and work under a folder that only the warden's user may enter.

## A launcher that becomes the executor

Landlock, seccomp, the user and the root folder are all a thread's own, and `execve` keeps only the calling
thread. So the launcher locks one thread, confines it and executes the variant. It tells the warden what it
could not do on a pipe that the execution closes, so the variant cannot flatter the report.

Measured on a shared, busy machine (load above 90 on 32 cores):

| | Free | Confined |
|---|---|---|
| `pread` of 64 bytes, best of 200 batches, three runs | 296, 255, 263 ns | 217, 286, 240 ns |
| Starting a program that ends at once, median of 21 | 4 ms | 39 ms |

No cost to a call shows through the noise. A start is on no request's path: a standby takes the seat.

## Getting a separate user to its folder

The warden's folder is closed to others, and so are most home and temporary folders. Weighed, and not built:

- *Open the folders on the way.* They are not ours to open.
- *Name the folder by a descriptor, or `/proc/self/cwd`.* An engine that resolves its path would fail.
- *Keep `CAP_DAC_READ_SEARCH`.* One line, but only Landlock would then guard the keys, and the user would add little.
- *`chroot` into the folder.* Loses `/etc/hosts`, the C library and the lab's order files.

Built: a mount namespace whose root holds only the granted paths, under their real names. The user's number is a
hash of the folder's path, so no account is needed, and the folder is handed over at every start, so an outside
script may put back any copy. Removing and rolling back folders under a running cell was tried as root and as
`nobody`; the executors came back as standbys.

## Memory and disk

Control groups would be exact, but they mean changing the machine's hierarchy. `RLIMIT_AS` would count the files
that bbolt maps. `RLIMIT_DATA` does not, but misses shared memory, so the warden also reads `/proc`. Idle executors
with 2 GiB to use had mapped 230 to 790 MB of data. The bound is three times the setting and 1 GiB, because
killing an honest executor is worse than lending a hostile one memory.

A disk quota needs a number that nobody has. The rule that a folder leaves a twentieth of its size free needs
none, and stops a hoarder before its neighbours notice. It first marked the executor damaged at once. That would
have wiped honest copies when somebody else filled the disk, so it now counts as a failing disk does.

## A flood of handshakes

The hostile program replayed TLS hellos at the leader and an active, on three cores of a shared machine at 500
operations a second. With the rations made infinite, the active was ejected as late (once, at a load of over 100).

One ration for all callers would let the flood lock honest peers out, and so would pacing `accept`. Addresses do not
tell executors apart on one machine. So each pair of nodes has a pass, sent as the hello's server name, which needed
no new wire version. Having the warden pace each `connect` through seccomp would bound the flood at its source, but
would make every link wait for a warden that may be stalled; it was not built.

| One run, 5 s each | Handshakes a second | Turned away a second | Share of a core, flooded | Quiet |
|---|---|---|---|---|
| The leader | 21 | 3,700 | 57% | 39% |
| An active | 20 | 3,900 | 49% | 22% |
| The attacker | | | 54% | |

So turning a caller away costs about what calling does. That is what is left.

## Processor and disk bandwidth

The test machine's cgroup v2 has no controller for either, so nothing that uses one could be tried, and none was
written. A lower priority for executors would hurt the healthy ones, and counts for each thread. A session for each
node needs no rights: on one core, sixteen spinning threads had 0.50 to 0.52 s while a neighbour's one had 0.50 to
0.52 s (ten runs). In one session the neighbour had 0.03 to 0.04 s. By the same rule a load generator would count as
one node, so it is an option. Its effect on a cell at full load was not measured.

## Wrong guesses

- Files and ports began as two Landlock rule sets, to report each apart. A cell ran and passed a short load, but
  the hostile program's honest work failed: a second set forbids renames between folders. Now there is one.
- The ports allowed were those of the cell's nodes at the start. Nodes move while executors run, and Landlock
  cannot be widened, so a deployment now allows every port that a link could be given.
- From reading go-seccomp-bpf: after a condition fails, it compares the argument with the next call's number.
  So each call with conditions has a filter of its own.
- Go listens with multipath TCP by default, which Landlock's rules on ports ignore. The warden turns it off.

## Certificates

Revocations go in the monitor's log, since gateways keep nothing and a file would have to reach every machine.
Only clients' certificates expire, and by the cell's time. Re-keying monitors and gateways at each start was
dropped: a replaced machine would begin again at incarnation 1, and its peers would refuse it.
[They are rotated another way](key-rotation.md).
