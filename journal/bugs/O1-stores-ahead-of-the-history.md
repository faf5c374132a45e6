# O1, the second defence: a false history had every store deleted

## How it showed

A forged snapshot of an empty cell condemned all nine executors. Their empty successors soon signed for the empty cell's checkpoints,
and the wardens deleted the old stores within 1.5 s. [The forgery itself](O1-planted-records.md) has its own fix.

## Cause

The rule for deleting compared the copies with the monitors' history, and never the history with the store that was to go.

## Fix

Before a warden sets a store aside or deletes it, it reads the newest certificate there that a monitor of the cell has signed. A leader signs only what two
variants attested, so an executor's own claim keeps nothing. The folder is read as `recover` reads it: within bounds, and following no link and no pipe.

The store is ahead unless a majority of the monitors have certified that checkpoint's number. It is also ahead, for good, if the checkpoint is of a later round than
its sentence and yet older than that sentence, which no single history allows. So an empty cell that runs on does not overtake it, and an honest executor that was
sent checkpoints after its sentence is not held up. A recovery after the checkpoint lifts that second condition.

Such a store stays in place and its executor stays down, so that no empty cell serves. An alarm names the two ways on: `recover`, or moving the data away.

Three things are not caught.

- A forged history that claims more checkpoints and rounds than the store has gets it set aside. It is deleted only if executors then sign for those checkpoints, which empty ones cannot reach.
- One that dates its sentences falsely keeps the store only until it has certified as many checkpoints. That takes two variants whose stores are not ahead.
- A store whose certificates or monitors' keys cannot be read proves nothing.

## Cost

Each rebuild first reads the executor's kept checkpoints, and may wait for the followers' next reports. `Sentence` and `Custody` each have a new field, which an old peer ignores.
A store that a recovery left ahead of the new log is rebuilt only when the log has as many checkpoints, or its data is moved away.

## Test

`TestAForgedHistoryGetsNoStoreDeleted` on real processes, `warden.TestOnlyAMonitorsSignatureKeepsAStoreThatIsAhead`,
`TestAStoreThatWasSetAsideIsNotDeletedWhileItIsAhead` and `custody.TestWhenAStoreIsAheadOfTheHistory`. They fail without the rule.

## Attacked

**Found and fixed.** The warden decoded whatever `monitor-state` a condemned liar had left, up to 512 MB. 8 MB of empty keys made it allocate 594 MB,
and a warden that runs out of memory takes its machine's nodes with it. A file that is longer than one message, or has too many fields, now counts as damaged.
The test is `executor.TestALiarsStateFileCostsItsReaderLittleMemory`, which fails without that.

By reading, a liar's kept checkpoints can still cost the warden a few times 512 MB for a moment, and minutes of one core.
No ordinary sequence of faults was found that keeps a sound executor down for good, since wall time always rises. One that an upgrade allows remains: a sentence in a snapshot of
the last release has no time, so a store that was sent a checkpoint after it stays until its data is moved away.
