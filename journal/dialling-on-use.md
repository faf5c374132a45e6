# A client dials a cell when it uses it

## The problem

A client held two sockets to every cell. With 12 cells, 40,000 clients would hold 960,000, though each uses one collection.
Every new client also asked the first cell the way to each volume.

## The decision

- **A cell rests until its first use** (`client/idle.go`). One that was only asked the way gets no spare, and rests again after 5 idle seconds. Any other does after 2 minutes.
  A cell session, a lease, a waiting watcher or an unanswered request keeps it awake. So does being the last to have answered, since a client needs one link to hear of gateways that move.
  A client of one cell therefore never rests. A cell that is down stays awake, or a mount would wait 3 s for the first cell's root after each pause. A cell at rest keeps its receipt.
- **The clients of one process share hints** (`client/siblings.go`), if they have one certificate. A new one dials the cell in which a volume was last found. It believes
  a hint only with a voucher, as it does when the first cell is down. With no hint, a process's first client dials the first cell, which a command needs anyway, and later ones take the other cells in turn.
- **One of them searches for all.** Dialling on use is not enough by itself: a client asks every cell about a name whenever its way is silent for 250 ms, or a request has failed.
  In a first attempt an outage of 4 s so made all of a cell's clients dial every cell. Now the others wait for the one, and ask only where it has found the name.
- **`Dial` widens** to 3, 7 and 15 cells, 250 ms apart, but not while the process's handshakes with the first of them succeed, nor for half its patience while they queue. A crowd's queue is no outage.

## Measured

Four cells of 60 nodes in all, with the generator, on four cores of a busy machine. The sockets are those of one generator whose share is in one cell, counted by `ss`.
About ten in each cell are the lab's own, for the status.

| | Its own cell | Each other cell, at the peak | Each other cell, at the end |
|---|---|---|---|
| Before, 1,000 clients | 2,330 to 2,560 | 2,300 to 2,570 | The same |
| 1,000 clients, three runs | 2,014 | 22 to 49 | 11 to 13 |
| 5,000 clients | 10,028 | 129 in the first, 43 elsewhere | 11 to 13 |
| 1,000, and their gateways paused for 6 s | 2,310 | 16 from the pause on | 12 |

The load's waits were too noisy there to compare: the median read took 19 to 33 ms, and 19 and 80 before.

| `ledgerline stat`, median of 40 alternating runs, ms | Before | Now |
|---|---|---|
| One cell | 21.0 | 22.1 |
| A volume in the first of four cells, twice | 44.3; 30.9 | 42.7; 31.4 |
| A volume in the last, which takes a second handshake in turn | 46.6; 44.8 | 50.9; 41.9 |
| The same with the first cell paused, one run | 293 | 292 |

The last took 538 ms while the search gave the first cell a head start of its own, after `Dial` had given it one.

3,500 clients of one process started at once with no hint, among four pretend cells. While they began in all four cells alike, and waited until the one had heard from the home, 875, 876 and 3,469 dialled the first cell:
that one stood in their queues of handshakes until they gave up on it. Now they keep out of the first cell, and get the hint as soon as the forward has been read.
That gave 2 or 3 in three runs, and 852 and 1,261 in two slow ones, probably since `Dial` widened before any handshake had ended. With the rule for a full queue, six runs gave 2 or 3.

## Rejected by argument

| Option | Why not |
|---|---|
| Dial a cell at random | A command would make three handshakes in turn. |
| Believe a sibling's inode number, and save reading the voucher | After a rollback or a recovery, a new client would inherit what an old one knew. |
| Search no other cell for a volume that was served just now | It may have been removed and made elsewhere, and a cell that is down must stop only its own volumes. |

## What remains

A process with one client has no sibling. It asks the first cell once for each name, and searches every cell when its own is silent. Those links close within about 15 s, or after 2 minutes if it searched often.
A gateway that followed forwards for its clients would spare both, and needs a new request.
