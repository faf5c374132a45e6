# J2: a machine that is put back with its memory

Found by a reading of this journal and of `warden/note.go`. One part is fixed, and one has no fix.

## How it shows

It was reproduced with real monitors in a test, and not with virtual machines. Two cells run alike from one seed, one runs on, and it is then given a monitor of the other.
In both cases one machine of three is away, and C is put back.

1. **C led when the snapshot was taken, and B is still in that term.** C went on leading, though B had entries of that term which C lacked. Raft takes two entries of one term and index for the same, so B would have acknowledged C's new ones for those.
2. **A and C committed writes while B was cut off.** A goes away, and B and C elect a leader without those writes, with no `admit`.

## Cause

A monitor is asked to prove itself only when it starts without its warden's word. This one does not start at all.

## Fix, for the first

A machine that is put back keeps no link, since its peers' ends have moved on. So the first thing that a monitor says on a new link is where its log ends. A leader that lacks entries of its own term ends, and voids its warden's note.
Its next instance is refilling: it waits for both peers, and `admit` is refused. That costs one question and its answer for each new link.

## Why the second has no fix

Let t be the time of the snapshot, with B cut off since before t. Compare:

- **Pause:** A fails at t, and C is paused at t. Later C resumes, and B's network is mended.
- **Rollback:** A and C serve on after t. Later A fails, C is resumed from the snapshot, and B's network is mended.

B heard nothing in either. C has the same memory and disk in both, its clocks are set alike, and its links are dead in both. The executors that hold the writes were on A and C. So B and C do the same in both.
In Pause they must serve with no operator, since one machine is away and the others only lost time. So they serve in Rollback.

To treat every monitor that has lost all its links as one that has rebooted would stop a cell of three for an operator at each pause, partition or restart of a process while a machine is away. That breaks a promise, and the operator
could only be asked whether a disk was rolled back, as in [O2b](K29-what-a-power-cut-looks-like.md). Some hypervisors tell their guest that it was restored. That is knowledge from outside these histories, and was not tried.

With four monitors, any two majorities share two, so one machine that is put back cannot hide a commit from an election. With three or five, boot such a machine from its disk, or restart its warden before it is connected.

## Test

`monitor.TestALeaderThatIsPutBackWithItsMemoryCommitsNothingMore`. The second part is `monitor.TestAFollowerThatIsPutBackWithItsMemoryLosesNoRound`, which has the build tag `known`.

## Attacked

Only for false alarms, since no machine could be put back with its memory. The pauses, partitions and restarts that [D3](D3-a-machine-replaced-under-its-name.md) was attacked with left no cell waiting.

## Looked at again

The histories above hold for any protocol of three machines, but they assume that a pause of a whole machine must cost no operator. Two ways round that were considered, and neither was built.

- **B compares clocks.** A process that is paused, or cut off, sees its monotonic clock go on. A machine that is resumed from a snapshot usually does not. So B could refuse to count C if C has lost time since they last spoke, until A is heard.
  That would also stop a cell whose machine was only suspended or migrated while another is away, and one clock may be wrong. It would miss a hypervisor that advances the guest's clock.
- **The hypervisor's generation number.** Linux learns of a restore by an interrupt, and tells programs later, so a vote can leave first. No virtual machine was at hand to measure that.

O2b is the same pair of histories with a boot, and [MON3](MON3-four-monitors-and-two-rollbacks.md) has the form that needs nothing of today's design. Since [OPS11](OPS11-a-revoked-administrator-admits-the-cell.md) only the holder of the authority's key can give that word.
