# L3: one rotten record and a liar got every sound store wiped

## How it showed

One record was altered in one honest standby. The liar signed the same digest and sent one complaint. All six sound executors were
condemned and rebuilt from the rotten copy and the liar, and a file of mode 600 then had mode 602.

## Cause

The judge believed the first two claims of different variants that agreed, in a complaint and in an audit alike. A resync asked only two sources.

## Fix

One rule now decides what stores hold ([ARCHITECTURE.md](../../docs/ARCHITECTURE.md#when-copies-differ)). It waits only for the copies that
could change the verdict, so a liar that has dissented gains no time by keeping another copy silent.

A complaint that shows everybody's answers still condemns. Otherwise a source that lies in ranges and is true in audits would never be ejected.

A tie is not lifted by asking again, because an audit's spot check moves as the state grows. It is lifted when the answers of the stores
that have not been condemned since no longer tie, and a new audit then judges them.

**What remains.** Seats are outvoted by two of three. If the rotten copy and the liar both hold seats, and a client touches that record, the
client gets the wrong answer and the third seat is condemned. An export also believes two variants. A resync goes on with two
when no copy of a third variant serves the range, or when the third hangs up at the last moment, since a liar could otherwise stop it.

## Cost

A resync has each range scanned three times, where it was twice. A dissent may wait for a slow copy, for up to a minute. A copy that
differs from its fellow is no longer condemned on the word of that fellow and one other variant. While complaints come, the sweep goes at half its pace.
A tie needs an operator, and until then rotations keep their data and set-aside stores stay.

The log has three new fields (`Control.tie`, `Control.untie`, `Audit.ordered`), the state one, and a complaint one. A monitor of the last release ignores them, and so does not hold back a deletion.

## Test

The tests in `control/tie_test.go`, `quorum.TestAVerdictIsTheOneAnswerThatTwoWholeVariantsGive`, `checkpoint.TestARottenCopyAndALiarCannotMisleadAResync`,
`checkpoint.TestAResyncWaitsWhileTheCopiesAreTied` and `monitor.TestAWardenIsShownOnlyLiveCopiesOfThisLog`.
