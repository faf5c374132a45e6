# High-water marks

## The problem

`recover` and `admit` lost confirmed writes without asking, when folders had been put back ([J1](bugs/J1-recover-hid-a-loss.md), [O2b](bugs/O2b-admit-after-a-rollback.md)).
Nothing inside a folder can show that it is the last.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Always demand `--accept-loss` | Honest, but the flag would mean nothing, and every documented use would break. |
| Compare with the latest blob in the store | It sees no write of metadata alone, and needs the store. |
| A note in `/dev/shm` | No disk brings it back. But any user can take its name, systemd may remove it, and nothing would tidy it. |
| A note that is synced before each reply | A sync more for each write, and a hung disk would stop a gateway. A copy of the folder would still pass. |
| A note that is sealed to its file and to the boot | Chosen. |

## The design

A node overwrites one small file in the background, at most every 2 ms, with no sync. The seal covers the boot's id, and the file's inode and time of birth.
Within one boot the page cache keeps every write, so a valid mark is the last one. A copy has another inode or birth, and a restore in place leaves the two times of change apart.
One that sets no times, as `cp -r`, also rewrites an empty file beside the mark, whose time of change is in the seal.
A machine that comes back from a snapshot of its disk has booted. In each case the mark is void, and the tool asks.

A void mark is begun anew only once the cell serves. Otherwise one start after the disaster would make old folders look proven.
A gateway's then starts at the first round that it heard of from that leader, which covers all that the void one did.

## What it does not see

- A file system's snapshot that is put back without a boot, or a machine that is restored with its memory.
- An original folder that comes back without a boot, after its node has run on a copy ([RD3](bugs/RD3-an-original-keeps-its-mark.md)).
- What release 0.5.0 did, if the node went back to it and its machine has not booted.
- The last milliseconds before a kill, or longer if the node's disk hung. That is why a mark admits no monitor by itself.

## The cost

Up to 500 small writes a second to the page cache, for each gateway and monitor. That was not measured.
