# An absence costs what was missed

**The problem.** Checkpoints were kept for an absent copy within 512 MiB and ten minutes. A machine that was off for 75 s, while 8 MiB a second
changed, was given up after 65 s, and its three sound stores were copied anew. Under `ingest` at the rated load that bound is 46 s, less than a reboot.

**Options.**

| Option | Outcome |
|---|---|
| Copy only the ranges whose digests differ | Not built. A few seconds of scattered writes touch nearly all ranges. |
| Merge old checkpoints | Not built. The result has no certificate, so it would need corroboration as a range does. |
| Leave old certificates to the executors, and check them by a chain | Not built. It would lift the bound of 2¼ hours, but is a new protocol, and that long at `ingest` is already 95 GB for each executor. |
| Keep them unaltered, within a share of the disk | Built. |

**The share.** An executor's word on its disk is worth nothing, so its warden measures it (`warden/keep.go`). The executors on a disk may together keep as much
as is still free above the reserve. That is half of the room at most, and it shrinks by itself as stores grow, however many cells share the disk. A fixed
percentage of the disk would have needed a second rule for giving way.

The monitors keep checkpoints while two variants have an executor with room, since one of those is honest. Going by the smallest disk would have let one full
machine cost another a resync. So an executor that holds twice its own part lets its oldest go by itself, but none that the log has not been trimmed past.

**What broke at the new size.** Changing the two constants passed the 75 s trial, but the code showed these:

- Opening the checkpoint log read all of it twice. With 10 GB kept, any restart during an absence would have waited for that. It now reads the last
  eight segments and what mends its store. The rest is read in the background, and is offered to peers meanwhile, who would otherwise give up their stores after 10 s.
- Finding a free name for a segment copied and searched the list of all files once for each name.
- Spare files were freed at 1 MiB for each checkpoint: 40 minutes for 10 GB. They now go at the journal's pace, up to 100 MiB a second.
- A seat's loop summed and searched all kept checkpoints each time that one was forgotten.
- A snapshot holds every certificate. There are at most 32,768, and snapshots are taken less often as they grow.

**Measured**, with all three machines on four cores. After 75 s away at 8 MiB a second, the cell was whole 11 s after the machine's return, its start included,
with no resync and no error. Absences of hours have only been run with a pretended clock.
