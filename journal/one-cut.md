# A backup is one cut across all cells

**The problem.** Cells were copied one after another. A move between cells is a copy and then a removal. If the copy came after its cell's
checkpoint and the removal before the other's, the file was nowhere, and `fsck` found no fault. A review showed it on two real cells.

| Option | Verdict |
|---|---|
| A log of moves | No cell knows that a copy and a removal are one move. |
| Checkpoints of the same wall time | It rests on clocks, and a move takes less time than they differ by. |
| Clients carry a logical clock between cells | Two processes, or two people, can share one move. |
| Keep whatever was removed during the export | The tree is then one that never existed. |
| Pause all cells' writes across one moment | Chosen. It costs about one commit and one round trip of waiting for each backup. |

## The protocol

1. The command copies every cell's ranges, and keeps following every cell's changes.
2. It sends `PauseWrites` to all. Each leader proposes a round that cuts a checkpoint, orders no ordinary write or purge after it, and answers with the checkpoint's number once it is committed.
3. When all have answered, it sends `ResumeWrites` with each number. A leader whose pause of that number still stands proposes another round, and answers once that is committed.
4. If all confirm, each copy ends at exactly its checkpoint. Any other outcome discards the whole try.

## Why it is safe

Let T be a moment between steps 2 and 3. A write in a cell's checkpoint was committed before T. Take an ordinary write that follows the checkpoint in the log.
One leader, in one term, proposed and committed both the cut and the round of step 3. By Raft's log matching, all rounds between are its own, and it put no such write in them.
So the write is in the round of step 3 or a later one, and was committed after T. The backup therefore has exactly the ordinary writes that were committed before T.
A removal that was committed before T was sent after its copy was acknowledged, so the copy is there too. No clock is involved: the limit decides only whether a try succeeds.

- A deposed leader that still believes in its pause cannot commit the second round. A new leader, or the same monitor in a new term, knows of no pause.
- A pause is named by a committed checkpoint, and no two share one. So a late or repeated order confirms no other pause.
- A copy must not pass its checkpoint. Copies add no changes during a try that they had not fetched before it, and a try's checkpoints are later than any that existed then.
- Renewals, keepalives and expiries go on. They change only leases and sessions, which a backup ends anyway. Lease time is untouched, so no lease ends early.
- A cell that is added meanwhile is not in the cut, and files could move there. So the export fails if any cell announces more cells than were copied.

## What it costs

Waiting writes are kept apart in the gate, where they do not age towards a refusal. Afterwards they are a burst, as after a stall of the leader, and the usual limits on
overload and on a caller's unanswered calls apply. So the first limit is 250 ms, below the 300 ms that a cell must ride out. A fixed 250 ms would never do for slow disks, so
it grows to 1.5 s, which is under the 2 s that a gateway waits. After a pause a leader takes no other for as long, so that two exports cannot starve writes.

Nothing new is in the log, so followers and executors of the last release need not know. Its leaders and gateways answer the orders with an error, and the export then fails. It never falls back to copies of different moments.

## Measured

Two cells and their load shared three busy cores, at 6,000 operations a second of the `ingest` mix, with exports back to back for 28 s. In two runs no export failed and no request was refused.
The p99 of writes was 108 and 336 ms, against 313 ms in one run of the last release, so the machine's noise hides the pause. The rated load has not been tried.
Against a cluster of the last release, the export failed after 44 s and left no file.

## Attacked

On two real cells without standbys, 32 writers each moved a numbered file back and forth. A backup had to hold one number of each, or two in a row.

**Three exports at once starved each other**, even on idle cells, until one failed after a minute. The last release's command did the same. They ask for the same ranges, an active books two,
and a gateway takes the refusal of the third for the answer to all. An executor now books equal requests of one peer once (`TestARangeThatIsAskedForAgainTakesNoSecondPlace`).

Then four exports ran back to back for 130 s, beside 166,000 moves. Leaders were killed, stopped for 1.5 s or made to stutter 24 times, and four pauses ran out.
All 113 exports succeeded, in 2 to 8 s, and each held every file. A cluster of mixed releases was not tried again.
