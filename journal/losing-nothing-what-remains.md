# Losing nothing: what remains

No known fault within those covered loses a confirmed write or destroys a needed store. These parts of that work are not finished.

| What falls short | What has not been tried |
|---|---|
| A file lists at most 16 parents. Past that, or for links made under rules 1, a call by bare number can be denied, and a write through a handle can miss a feed ([unlisted-links](unlisted-links.md)). | One record for each link, as in [the next specification](next-specification.md). |
| A seat that starts on a starved machine can be ejected as late, and no test keeps that case ([rare-failures](rare-failures.md)). | Preparing the variant's memory while it is a standby; or [the next judge](next-judge.md). |
| Six seconds without three votes, seen twice, did not recur when those seeds were replayed. | Many fresh seeds of `ledgerline-lab faults`, which now names the faults of every long outage. |
| Recovery from only two variants' folders, and `recover --restore`, have run on one machine only. | A rehearsal on separate machines. |
| Early timers in several variants at once have no test on real processes. | Such a test. |
| The lab's power cut can damage its own file system ([whole-machines](whole-machines.md)). | Mounting a copy of the image after each cut. |

## Failures that pass now without a fix

Any change to the messages shifts the simulator's schedules, so these seeds no longer meet their cases. None lost data. Each
needs a scripted scenario that does not depend on a seed, and then a fix.

- A successor was ejected as late while every holder of its checkpoint was cut off from it ([simulator](simulator.md#a-false-ejection-that-is-still-there)).
  It was seed 193, on a tree that was not kept.
- Three-way voting took more than 5 s to return when one machine held the leader and two seats.
- A seat whose disk was wiped was ejected as late 5.04 s after its fault, where the oracle allows 5 s. It was seed 247 of `--machines`.
  The oracle has since been changed to excuse a seat that is being refilled, which may cover it. That was not confirmed by a replay.
