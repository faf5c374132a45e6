# L3: one rotten record and a liar got every sound store wiped

## How it showed

One record was altered in one honest standby. The liar signed the same digest and sent one complaint. All six sound executors were
condemned and rebuilt from the rotten copy and the liar, and a file of mode 600 then had mode 602.

## Cause

The judge believed the first two claims of different variants that agreed, in a complaint and in an audit alike. A resync asked only two sources.

## Fix

One rule now decides what stores hold ([ARCHITECTURE.md](../../docs/developing/ARCHITECTURE.md#when-copies-differ)). It waits only for the copies that
could change the verdict, so a liar that has dissented gains no time by keeping another copy silent.

A complaint that shows everybody's answers still condemns. Otherwise a source that lies in ranges and is true in audits would never be ejected.

A tie is not lifted by asking again, because an audit's spot check moves as the state grows. It is lifted when the answers of the stores
that have not been condemned since no longer tie, and a new audit then judges them.

**What remained** has files of its own: [seats](L3a-a-rotten-seat.md), and [exports and resyncs](L3b-two-copies-of-two-variants.md).

## Cost

A resync has each range scanned three times, where it was twice. A dissent may wait for a slow copy, for up to a minute. A copy that
differs from its fellow is no longer condemned on the word of that fellow and one other variant. While complaints come, the sweep goes at half its pace.
A tie needs an operator, and until then rotations keep their data and set-aside stores stay.

The log has three new fields (`Control.tie`, `Control.untie`, `Audit.ordered`), the state one, and a complaint one. A monitor of the last release ignores them, and so does not hold back a deletion.

## Test

The tests in `control/tie_test.go`, `quorum.TestAVerdictIsTheOneAnswerThatTwoWholeVariantsGive`, `checkpoint.TestARottenCopyAndALiarCannotMisleadAResync`,
`checkpoint.TestAResyncWaitsWhileTheCopiesAreTied` and `monitor.TestAWardenIsShownOnlyLiveCopiesOfThisLog`.

## Attacked

The first reproduction asks for a table that rules 4 no longer have. Asking for the entries' table, it fails before the fix (six sound stores wiped, and mode 602) and passes after it.

**The same harm remains by way of the seats (L3a).** On real processes one record was altered in a seat and in every copy of a seated liar, and a client read it once a second.
All twelve reads gave mode 602. Each of the first seven had the third seat condemned, so three sound executors were wiped, some more than once, and a sound variant was
quarantined. A tie was then committed, which stops deletion but not the wrong answers. The rotten seat's own standbys stayed sound.
