# Two mounts, one file

## The problem

The kernel granted locks by itself, and the last mount to save a file replaced all of it. On two mounts of a real cell,
200 locked and synced appends left 110 lines, SQLite failed with an I/O error, and of two synced writes to different
ranges one vanished. With what follows the same test leaves 200 lines in order, while both gateways and the leader are killed.

## Saving over newer contents

| Considered | Why not |
|---|---|
| Fail whenever the file has changed | Two holders of different byte ranges would fail each other, and so would two appenders. |
| Always lay the written ranges over the newer contents | Where they overlap, a write is lost in silence. |
| Lay them over, unless the newer contents differ there from the old | Chosen. |

The old blob may have been collected by then, so the mount copies the old bytes aside before it first overwrites them.
New files and appends copy nothing. Two cases needed more:

- A save whose outcome is unknown may be part of the newer contents, and an append would then be made twice. Such a
  draft goes on only from its own earlier state.
- A mapping writes whole pages. One that was read before the contents changed would put old bytes back, so it is refused.

Two mounts that both rewrite a file with `O_TRUNC` used to succeed. Now the later gets `ESTALE`.

## Locks

Each lock of each process has its own lease, and the mount decides among its own processes. One lease for the union
would save leases, but every change would have to work out the union again.

| For a dead mount's locks to end | |
|---|---|
| With the session | One keepalive serves all, but others wait a minute. A shorter session would destroy nameless open files sooner. |
| Leases of 15 s | Chosen. Each costs a write every 3 s. |

A write can name only one lease. With several, the mount renews the others just before the save and holds back the named
one's renewal, so that one ends first. That costs one more round. A lease is lost only when the cell says so: judging by
the mount's clock, as `client.Lease` does, would end every lock in an outage of 15 s, and the fence makes that needless.

Widening a lock replaces its lease, which would hide that the old one had expired. The release of the old one shows it.
A lost lock stops every writer of that file on the machine, since under `flock(1)` the writer is a child with its own descriptor.
