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
| Leases of 15 s | Chosen at first, and wrong: see below. Each cost a write every 3 s. |

That first design went as follows. A write can name only one lease. With several, the mount renews the others just before the save and holds back the named
one's renewal, so that one ends first. That costs one more round. A lease is lost only when the cell says so: judging by
the mount's clock, as `client.Lease` does, would end every lock in an outage of 15 s, and the fence makes that needless.

Widening a lock replaces its lease, which would hide that the old one had expired. The release of the old one shows it.
A lost lock stops every writer of that file on the machine, since under `flock(1)` the writer is a child with its own descriptor.

## Locks end with the session

We had guessed that a lock need only fence its own file. SQLite showed otherwise. A's locks ended inside a transaction, B began its own, A woke and
rolled back, which removed B's journal, and B was killed. 172 of 200 rows kept an update that never committed, and `integrity_check` said `ok`.
There were two causes: an `unlink` named no lease, and a mount whose session had ended quietly opened another.

| Considered | Result |
|---|---|
| Name a lease in every write | A write names one, so each would first renew all the others. |
| Give a lock the longest TTL, and the session 15 s | Chosen. The round that frees the locks refuses the session's writes. Renewals fall from one in 3 s to one a minute, and a save under several locks takes a round less. Nameless files die after 15 s of silence, not 60. |
| Open no new session while a lost lock is held | One idle holder would stop a shared mount, reads included, since an open needs a session. So only changes are barred, and only the holder's user's, or everybody's if that is root. |
| Refuse the holder's drafts when they come to be saved | Until then the next holder on that machine would read them. So giving up a lost lock first drops them, mapped pages included. |

A lease of an hour cannot be left to expire. So an `Acquire` whose outcome is unknown, and a `Release` that fails, end the session.

A session has a separate life in each cell, so one cell may free a lock while another still takes writes. The mount therefore holds a holder's changes back while its own clock says
that the lock may have ended. That loses nothing if it was only an outage. A mount that is paused between that look and the sending can still make one change in another cell.

## Attacked

A real mount was paused, and in another run killed, after SQLite had begun to write a transaction into its database. The other mount got the lock after 15 and 16 s.
The first `commit` failed, all 200 rows had only the second update, and the first mount wrote again afterwards. All four calls of `leases.permit` are still there after the rewrite of the contents.

The change in another cell is real, and needs no pause: it is enough that the other cell's gateway is away while the lock ends (M34).
Cells share no time and no log, so the other cell has nothing by which to refuse it. Asking again before each sending would only narrow that.

## The next holder waits (M34)

The other cell need not refuse the change. It is enough that the change comes before anything that the next holder does there.

| Considered | Result |
|---|---|
| Refuse a holder's changes in other cells | One lock of root's would stop every write to every other cell. |
| Let the session end sooner in the other cell | Lease time stands still in an outage, so no difference of TTLs is enough. |
| A number in each cell that the next holder raises, and writes name | It needs no wait, but a new rule in every variant. Not built. |
| Take each lock in every cell | No lock could be had while any cell is down. |
| Mark each such change in its cell, check the lock, and fence the change with the marker | Chosen (`client/underlocks.go`). It needs no new rule and no clock. |

A marker is a shared lock on the cell's root. The next holder looks for markers before its first request to that cell, and waits for those that are older than one of its own, so a busy writer cannot starve it.
Markers name the lock's cell and not its file, since one root's 1,024 locks would not do for every lock of every mount. So a dead mount's marker delays unrelated holders too, for at most its 15 s.

The cost is counted and was not timed: one read for each lock and other cell that is used under it, and three writes for each change there, two of which it waits for. One cell pays nothing.
Anybody who may read a root can lock it, and so hold up the calls that holders of other cells' locks make there. That gives `EAGAIN`, and never a wrong answer. The new rule would be the way to end it (M34a).
A mount that may not read a root can neither take a marker there nor see one, and was refused likewise (M34b). To go on without markers would bring M34 back.
So rules 6 ask for no access there. That opens M34a to clients that may not read the root, but such a root had stopped those mounts altogether.

We found no small rule for M34a. A cell cannot tell a holder of another cell's lock from a stranger who claims to be one. If the next holder waits for markers, a stranger can place them, and a cap on their TTL only makes her repeat that.
If the next holder breaks them, or raises a number, a stranger can do that too, and so refuse every guarded write. An end to it needs a proof of the lock that another cell can check.

The first test of M34 passes as soon as the change waits for its marker, and so says little. `TestTheNextHolderOfALockWaitsForAChangeInAnotherCell` delivers the very request late. Both fail without the markers.
