# Recovery: a new log from the executors' folders

## The problem

A review removed all three monitors' folders. Repeated on commit 1d15d76, the cell answered `NO_MAJORITY` for good, ejected
a healthy executor about every 0.7 s as "silent", and refused `export`. Nine good stores could not be used. The only way back was
a backup, which loses every later write, and `import` could fill only one machine.

## What to build the log from

| Option | |
|---|---|
| An offline export from two variants' stores, then `import` | Reads and copies 200 GB for each executor. It loses sessions, leases and retry records, and opens a liar's store with an operator's rights. |
| Journals and certificates that two variants agree on | Small. But a cell that is killed under load nearly always has last rounds that one seat alone holds. Such a round may have been confirmed, by that seat and a liar who now hides it, or be a forgery, since the chain of hashes has no key. The operator would have to guess, nearly every time. |
| **The same, signed by the leader** | A liar can only hide. Any one folder proves a round, so there is nothing to guess. |

The price is one Ed25519 signature a round in the leader, 25 µs on a shared machine, and 64 bytes in each delivery and journal
entry. Rounds are at least 1.4 ms apart under load, so that is under 2% of the leader's thread by arithmetic; it was not measured under
load. Nobody checks a signature until a log lacks its round. Signing only the last round of a delivery would not do, since a seat may journal and
answer the first half of one. Leaving out rounds without writes would leave honest journals with unproven tails.

Two variants still count as proof. That covers older folders, and spares nearly all the checks of signatures.

## What the executors did not have

Revocations, sentences, the quarantine and the seats were only in the monitors' state. Sending all of that state with each
checkpoint would be up to a megabyte, four times a second, to nine executors. The leader sends a signed copy without the checkpoints
and the evidence, and only when a round changes more than checkpoints. It is the whole `State` message less those parts, so a field that
is added later is kept without anybody remembering to.

## The shape of the new log

It is a snapshot at the newest certificate that an executor has shelved, and then the old rounds, byte for byte, since the executors'
chains must go on. The newest that *two* variants have shelved looked safer, and is wrong: a store that is ahead of the log's last
certificate never starts, so two surviving folders a checkpoint apart would wait for each other.

The old rounds' control entries name seats and checkpoints that the new state lacks, and applying them can panic. A state that was
faithful enough to replay them would need every executor to keep the whole of it, at a known round. So the state records the last round
that was taken over, and up to there only cuts, revocations and quarantines take effect.

The term is the time of the recovery in milliseconds, and the first index a thousand times that. A margin above what the folders show
would miss the monitor that was away, and two recoveries from the same folders would write different logs under the same numbers.

The log is installed by a command, and not by the warden from the machine's folder. A warden would install it again whenever a monitor
lost its disk, long after it was stale.

## What went wrong

- The test with a stale third monitor first failed. The stale leader ran on, seated other executors, and sent a copy of the state
  that named them, so the report doubted writes that were all there. The leader now sends a copy only after it has committed a round, and the
  [check of the log](stale-logs.md) keeps a stale one from doing that.
- The new messages shifted the simulator's schedules, and 2 seeds of 640 then left a monitor with 53 and 73 files of log. The cause was
  old: a surplus file shrank by a sixteenth at each compaction, two seconds apart, and was taken for use again before it was gone. The monitor now takes
  a step every 50 ms, and both seeds passed with that change alone.
- The log first began at the newest certificate in any folder. If that folder was set aside or condemned, no executor could have served
  the checkpoint. This was found by reading. It now begins at the newest in a folder that stays in use.
- Once one signed round was enough to prove a log stale, a liar could hide its last idle rounds from `gather`, show them after the restart, and
  stop the recovered cell for good. A round's signature now names the log that it belongs to, and one from before a recovery proves nothing to the new leader.
  New keys for the monitors would have done the same, but for a monitor that missed the install. This change came after the rehearsal.
- A liar that left a gap in its certificates made every other store look too old, and the only advice was to trust the liar. The log now begins before
  the gap if the journals lead from there to the same round. This too came after the rehearsal.
- The test with one surviving standby failed once, because `trust` was refused as needless. That was right: the young standby still had every checkpoint since the first,
  and the empty executors had caught up from those. The test had passed only by giving the order sooner. It now takes the first checkpoint away, and waits for the alarm.
- That test later waited for ever for the one copy to be seated. Since [overtaking](overtaking.md) nobody is seated until another variant has matched its vote, so
  the wait could not end, and the operator's `trust` was never sent. A lone holder could answer nobody, so the rule stayed. The test now waits for the copy to execute,
  demands that no seat is filled before `trust`, and that the copy is seated after it. `control/testdata/operator.txt` has the same as a script.
- `deploy` forgot that a cell was imported when it wrote the layout a second time. Nothing had met this, since no deployment could be imported.

## The rehearsal

Commit 31d10c8 ran on four virtual machines of four cores: three for the cell, and one for the administrator and the clients. Power
cuts dropped what had not been synced. The load was `ledgerline-lab faults --config`, at 5,000 operations a second, and it ran through each
outage. Each step was done once, as [RECOVERY.md](../docs/operating/RECOVERY.md) and [BACKUP.md](../docs/operating/BACKUP.md) give it. The machines' network and processors
vary, and the state was small, so the times say little.

| Step | What was seen |
|---|---|
| Deploy, revoke a certificate, make 200,000 files, and export under load. | A backup of 24 MB, with 211,316 inodes. |
| Cut the power of all three, remove the monitors' folders, start the wardens, and stop them after 11 s. | No request was answered. |
| `recover gather` on each. | Under a second and 25 MB each, of about 200 MB of data. |
| `recover`. | "Nothing" may be lost. It replayed 27 rounds with 171 writes, and **the last two rounds were in one journal only**. The log's file had 104 KB. |
| `recover install`, and start. | The first answer came 1.2 s later. No store was rebuilt, and the revoked certificate was refused. Of 640,793 answers checked, none broke a promise. `fsck` passed. |
| Empty all three disks. `import --cluster`, then `import --machine` on each, and start. | The first answer came about a second later. A new export had the backup's 211,316 inodes and 439,499 records, and `fsck` passed. |
| Under load, cut the power again, destroy one machine, put an empty one in its place, and remove the other monitors' folders. Start. | `status` said that the log was stale, and named `ledgerline recover`. |
| Gather on two machines, and `recover`. | It named the missing machine and seat, and changed nothing until it had `--accept-loss`. It then replayed 102 rounds with 517 writes. |
| Install, and start. | The cell was whole after 6 s, with three executors resynced. Of 604,602 answers checked, none broke a promise. `fsck` passed. |

## The rehearsal with two folders left

Commit 01824be ran on five virtual machines of four cores, with five monitors, and a sixth for the administrator and the clients. A client created
about 30,000 files a second, renamed, removed or changed the mode of some, and recorded each answer. Three times, all five machines lost their power under
that load, and then every monitor's folder and all executors' folders but two were removed. The steps were those of [RECOVERY.md](../docs/operating/RECOVERY.md), with
`--accept-loss`. Afterwards every recorded name was read back, and compared by inode and mode. Each case ran once.

| What was left | The other three machines | Names read back | Wrong | Whole after |
|---|---|---|---|---|
| Two seats, of bbolt and Badger | New ones, one at another address | 3,826,728 | **0** | 20 s |
| Two seats, of Pebble and SQLite, set aside and put back with `--restore` | Emptied | 6,797,047 | **0** | 30 s |
| Two standbys, of SQLite and Badger | Emptied | 8,092,648 | **7,708** | 35 s |

The third case cannot be mended by a recovery, since standbys have no rounds. The report said that writes after 06.129 s past the minute might be lost. The newest
that survived was confirmed at 06.131, and the lost ones from 06.140 until the cut at 06.282. The document now names this limit.

`fsck` passed after the first case and the third; the third cut interrupted that of the second. The lab's checker ran through the first two outages and saw no wrong answer.
The second of those runs still failed, since its wait for a whole cell ran out 10 s too soon while the steps were being done by hand. The folders of the second case
were set aside by renaming them, because the cell refused a `rebuild` that would have left it no other copies.

One thing was mended. With only folders that were set aside, the report described a log that ended in 1970, and its first advice was to give up both
stores with `--without`. It now says only that there is no store in use, and which to restore.

Not rehearsed: a state of 200 GB, the rated load, and several cells.

## Left open

- A recovery that lost rounds drew their fencing tokens and inode numbers again, until [K30](bugs/K30-numbers-drawn-again.md) was fixed.
  An import [leaps](converting-backups.md).
