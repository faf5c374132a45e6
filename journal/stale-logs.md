# A leader checks its log against the executors

**The problem.** When two monitors lost their disks while the third lagged, the stale log was elected. Its lease time was
behind the executors', so each honest one looked early. In our reproduction eight of nine were condemned within half a
second. That is beyond the faults covered, where the cell may stop, but it must destroy nothing and answer nothing stale.

Three things had gone wrong, and each has its own remedy.

## The log was believed

| Option | Why not, or why |
|---|---|
| Executors take part in the election | That was the survey. A liar could block it, and it still lost writes. |
| Every new leader first hears the executors | A silent one would delay every failover, to guard against a rare fault. |
| Only a leader without a *proven* majority waits; every leader keeps asking | Chosen. |

A monitor is proven once it has caught up with a checked log since it started. That is kept in memory, so no disk can
forge it, and an ordinary election waits for nobody. After most monitors have restarted, the leader waits until all
executors but one variant's have confirmed its log; or a second, if two of its seats have; or ten, if any two variants
have. While the log is refuted it proposes no round, so it can neither answer a client nor sentence an executor.

**The cell refuses, and does not take the rounds from the executors by itself.** `ledgerline recover` has to exist for
three lost disks, and a second way to do the same thing would run in trusted code, online, a few times in a cell's life.

**What the paper attack found.** A confirmed round is in two journals, but one may be the liar's or on a disk that was
rolled back, so asking for two variants let a lone true witness be outvoted. The leader signs each round that it
delivers, for `recover`'s sake, and one such signature is now proof enough. Two variants are needed only for a round
whose signer's key is gone. The attack also found that a stale leader's term is lower than the executors have seen, so
they answer any monitor that asks.

**What a review found.** An executor answered only once its store was open, which for a large one takes longer than the leader
waits. With the seats rolled back too, the cell said that a confirmed file did not exist. It now answers from its journal and its shelf.

**A wrong economy.** Once a log had passed, the leader asked only twice a second. An independent check forked a cell with a
mistaken `ledgerline admit`, and it answered for up to a second after the true copies had returned. They are now asked with every view.

**What remains.** If two disks are rolled back, and every executor that holds the lost rounds is the liar's or on one machine that stays away for the whole
wait, the leader cannot tell, and goes on. For any other silence it [now waits](bugs/K29-silent-witnesses.md). Waiting for ever would let a liar and one dead machine stop the cell.

## Executors took what they were given

An executor compared a delivery only with the last round of its journal, and a machine that replayed from a checkpoint
answered every forked round before that one. It then exited, which the warden counted as damage. It now knows the hash
of each round in its journal, each certificate names the one before it, and on a contradiction it stands still.

## Every variant was blamed for the same thing

An Early finding now waits to see whether a second variant is early too. If one is, nobody is condemned, and the cell
refuses until they stop. Our first guess for that wait was 300 ms. But timers fire again every 400 to 700 ms, so the
seats' first reports to a new leader can be that far apart, and they would have been condemned one by one. It is 800 ms.
The liar that it delays can do nothing with the time, since no timer is decided before its deadline.
