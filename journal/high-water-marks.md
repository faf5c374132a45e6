# High-water marks

## The problem

`recover` and `admit` lost confirmed writes without asking, when folders had been put back ([J1](bugs/J1-recover-hid-a-loss.md), [O2b](bugs/O2b-admit-after-a-rollback.md)).
Nothing inside a folder can show that it is the last.

## The options

The last two were built.

| Option | Verdict |
|---|---|
| Always demand `--accept-loss` | Honest, but the flag would mean nothing, and every documented use would break. |
| Compare with the latest blob in the store | It sees no write of metadata alone, and needs the store. |
| A note that is synced before each reply | A sync more for each write, and a hung disk would stop a gateway. A copy of the folder would still pass. |
| A note in the folder, sealed to its file and to the boot | Built first. The seal covered the inode and its birth, and then an anchor's time of change ([RD2](bugs/RD2-cp-put-back-a-valid-mark.md)). It still passed an original that came back ([RD3](bugs/RD3-an-original-keeps-its-mark.md)), a file system's snapshot, and a time under 0.5.0. |
| A note in `/dev/shm` | Chosen. It was first turned down because any user can take its name and systemd may remove it. But both only make it void, and so make the tool ask. |

## The design

A node overwrites one small file in `/dev/shm` before it answers. The file is named after the cluster, the cell, the node and how often it has moved, and holds the number of the instance that wrote it.
Every release's warden writes that number into the folder at each start. A mark counts only if the two agree, so only for the folder that the node last ran on, and a new instance takes it over only then.
No disk holds it, so no copy or snapshot brings back an old one. A node that starts removes those that are an hour old and whose folders are gone.

A copy that is put back names the same instance, though an earlier release may have run on the original meanwhile. So if that file is younger than the mark, the mark can show a loss, but not that there is none, until it next rises.

A void mark is begun anew only once the cell serves. Otherwise one start after the disaster would make old folders look proven.
A gateway's then starts at the first round that it heard of from that leader, which covers all that the void one did.

## What it does not see

- A machine that is restored with its memory.
- A copy of the cell that has run on other machines, or in a container with another `/dev/shm`.
- A time under an earlier release, which writes no marks, if it ran on a copy and the original comes back, or if a file system's snapshot undoes it. That ends with the switch to rules 7.

## The cost

One small write to memory for each round with writes, in each gateway, and for each save in a monitor. That was not measured.
