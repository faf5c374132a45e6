# A cell has one history

## The problem

`begin` and `recover` each start a new life of a cell, and nothing told the lives apart. So an old disk or a replaced machine could win, serve a second history, and have the true stores deleted
([MON5](bugs/MON5-an-old-disk-undoes-a-beginning.md), [MON1](bugs/MON1-replaced-machines-serve-a-second-history.md), [MON2](bugs/MON2-mixed-folders-give-two-majorities.md), [MON6](bugs/MON6-a-node-moves-back-to-a-former-life.md)).

## The choice

- **A life has a number**, which is also the least term of its log. It is the time, or the latest known life and 2^22 if that is later. So what is known orders the lives, and the clock only passes those that nobody at hand knows of. A cell that neither command has touched has 0.
- **The monitors make a beginning's number.** `begin` runs on each machine apart, and cannot agree on one. An empty cell already waits for every monitor, so they take the highest proposal, and the term of round 1 names the life. They also compare their layouts.
- **Only a committed round ends the former lives.** Until then a recovered log hides from the old logs, and waits until it is on a majority. Before, one that was installed on a single machine took the running cell over with its term.
- **The news travels** in monitors' inquiries and answers, between monitors and wardens, and between wardens. A warden notes it with the data and with its orders.
- **A store's life is in the monitors' signed copy of their state**, which every executor already keeps. The warden reads it before each start.

Every new field is one that 0.7.0 ignores and keeps, so none of this waits for a switch of rules. Monitors among which one runs 0.7.0 begin without a number, or [wait for its upgrade](bugs/SE2-a-beginning-beside-0.7.0.md) if they know of a life that has one.

## What lost

| Option | Why not |
|---|---|
| A random identity that names the one before | A machine that has missed two lives cannot place the third, and `begin` has no way to give all machines one. |
| A label that the warden writes in each store | A warden of 0.7.0 rebuilds a store without it. After going back and forward again, every store would look like a former life's. |
| A number for every first beginning too | A copy of a permit and disks that are not mounted would then supersede the true cell without anybody's word. Eras keep such lives apart, and give up neither. |
| Telling a refused caller on its link | Old wardens call only monitors, and all of those may have been replaced. A warden's port reaches every machine that was kept. |
| Setting a folder aside whenever its node has moved | A machine that gets a new host keeps its disk, and a recovery counts on those stores. |
| One term above the last recovery, if the clock is behind | An absent monitor has had elections since, and its log would win. |

## What is left

- A former life that reaches nobody who knows of the later one cannot tell. Nor can it once the keys have been rotated, since the wardens then refuse each other. A warden of 0.7.0 does not ask.
- Clients do not carry the number.
- The stores of a former life that has no number are not set aside.
- A rehearsal that commits on a live cell's own machines cannot be told from a recovery.
