# L1 and O4: after 34 minutes without a trim, the cell refused every write

## How it showed

In a cell without standbys one executor stayed down. From minute 35 every write was refused as `OVERLOADED`, with no alarm.
When the executor returned with an empty disk it never resynced. A liar that signed no holding statement had the same effect.

## Cause

A keeper dropped new certificates once it held 8,192, and freed none until the log was trimmed. Its store stopped, and a store that
lags serves no ranges, so nothing could ever be trimmed again.

That accident was also all that held memory back. The log's bound counted only the rounds' encodings, a small part of what an
idle round takes in memory, and a full log still took 20 idle rounds and four checkpoints a second.

## Fix

A keeper bounds only the certificates ahead of its store. The monitors bound the rest (`certify/pace.go`):

- Past 2,400 untrimmed checkpoints they cut one a second, unless a store is catching up.
- At 32,768 the log counts as full, as it does at 1 GiB: requests are refused, and an alarm says why. A snapshot holds every kept
  certificate, and must fit in one message. Each round now counts 512 bytes more, which is an estimate of its memory.
- A full log takes one idle round a minute. Past 32,768, checkpoints are cut only while an executor is present and not durable, or when
  the log can be trimmed. A liar can pretend the first, so the time between cuts doubles with every 1,024.

## Cost

By arithmetic, a quiet cell that cannot trim refuses requests after 8.6 hours, or after 2.3 beside a liar that feigns a resync. It then
grows by under a megabyte a day, and cannot be exported until the executor returns. From the tenth minute on, checkpoints are up to four
times as large and an export is slower. No format or protocol changed.

## Test

`checkpoint.TestAStoreGoesOnHoweverManyCheckpointsAreKept`, the tests in `control/absence_test.go`, `monitor.TestEvenEmptyRoundsFillTheLog`
and `monitor.TestAFullLogSaysSoAndTakesNoIdleRounds`.

## Attacked

`sim.TestAFullCellRefusesWithAnAlarmAndIsWholeAfterAnEmptyReturn` lowers the bound (`node.Cell.MaxUntrimmed`) and runs whole cells into it. They refuse with the
alarm and stop growing, and serve with three seats again once one executor has returned with an empty disk. That held.
