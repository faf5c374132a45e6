# L3a: a rotten seat and a liar got sound stores deleted

## How it showed

One record was altered in a seat and in a seated liar, and a client read it once a second. Every read was wrong, each had the third seat wiped, and a sound variant was quarantined.

## Cause

Two seats that outvoted a third were taken as proof that it had lied. Nothing looked at those two, and they kept their seats.

## Fix

The outvoted executor loses its seat as quickly as before. The two that outvoted it become *suspects* in the log (`state/suspects.go`).

- While there is a suspect, the first store that each executor lost to a vote is not deleted, and its later ones need three durable variants. Other deletions go on.
- A suspect is cleared when audits cut after the vote have borne it out over every key (`certify/suspects.go`), or when it is condemned. So rot that is in
  its store is found first: it is condemned, or there is a tie. Those whom it outvoted then no longer count as liars when their stores are to be deleted.
- A suspect that outvotes a second time is *doubted*. It gives way at once to another copy of its variant, and keeps its data and its process. Until then
  those whom it outvotes lose their places, but keep their stores and get no strike. They get both once the audits have borne it out, and more lies do not restart those.
  They get both at once if two other suspects have outvoted their variant too, since one rotten copy cannot explain that.

So a client that keeps reading the record has two sound stores set aside, none deleted, and wrong answers for as long as two changes of seat take, however large the state is.

Kept stores leave a liar's executors down for longer, and the simulator then found a leader that waited for one of them to confirm its log, while that one waited for a leader (seed 59, with five monitors).
An incarnation that the log has condemned was sent no later round, so it is no longer awaited (`logcheck.TestALeaderDoesNotWaitForACondemnedExecutorThatWaitsForIt`).

## What remains

**The first wrong answers cannot be prevented.** When a and c have agreed and b has not answered, the gateway has the very messages that it would have if b were a
silent liar, or dead, and it must then answer. Waiting for the third, even only after a dissent, gives a liar a veto. When b has dissented, the messages are those of b lying.
Only another copy of a could tell, and standbys do not execute. A variant with one copy keeps its seat for the same reason.

**Rot that the disputed write replaces.** Its result is acknowledged and certified by the two, and so enters every store. No audit differs after that, the suspects are cleared, and the sound store goes.
Half of a fix was built, in which the entry that ejects also names another copy of each witness, to replay the disputed round from its own checkpoint. In the control's test cell:

- With a prompt dissent, the rotten copy's fellow contradicted it, so the rot can be seen. But that fellow was outvoted and set aside in turn, and nothing yet turned its word into a lasting alarm.
- With the sound seat 600 ms late, every store had passed the round, and nobody could be named. Stores keep no old values and no certificate covers the whole state, so only the outvoted store still tells, and it could be a liar's.
- Every plain lie started two more cold executors, just when the successor needs the processors.

It was dropped, since it mends no answer, and misses the case under load. To digest the old values of the round's keys after a dissent misses the same case (by reading). To do so at every checkpoint would not, but it costs every store
a cold read for each write, and changes the audit's protocol. That has not been tried. `control.TestARottenSeatAndALiarGetNoSoundStoreDeleted` shows this case. [Rearguards](../rearguard.md) have since closed it, by holding stores back.

If both sound stores that are set aside are of one variant, it may be quarantined, and needs `pardon`.

## Cost

A liar's store stays for one sweep, which is about a day at 200 GB, and a new leader starts the count again. Meanwhile that executor stays down if it has no room for two stores.
A liar that is outvoted twice within a sweep has two healthy seats handed over, and a third lie before that is done, or beside a variant with one copy, costs it the seat at once, and its key only after a sweep or two.
If it lies so often that no undoubted copy is left for a seat, the alarm stays until a sweep has passed without a lie.
A suspect that is down keeps those stores until it returns or is rebuilt. Only an executor that was found wrong waits for that.
The log has three new fields and the state two. Monitors and wardens of the last release ignore them, and delete as they did before, and no more.

## Test

The tests of `control/suspects_test.go`. Two transcripts changed: `quarantine.txt` shows the two seats handed over, and in `tie-break.txt` the third copy is wiped later.

One run on real processes, with 50,000 files and ten reads a second, gave two wrong answers, 0.1 s apart. Two sound executors were set aside, both witnesses were replaced
within 0.2 s, and the rotten copy and the liar were condemned 2 s after the first read. It is not kept as a test, since the audit often finds the record before a client does.

## Attacked

A second reader had one variant lie again and again, on real processes with 100,000 files, where a sweep takes about 25 s. Three votes were back within 0.3 s each time, and no client saw an error. Four things were found and mended:

- The third lie came from the executor of the first, which then stayed down for the rest of the sweep, 28 s where 4 s are usual. In the test cell, one that was damaged or stranded meanwhile was not rebuilt either, and `rebuild` was refused.
  Only its first store is kept now (`control.TestAKeptStoreDoesNotHoldUpItsExecutorsNextRebuild`).
- Any lie also kept the store of an honest executor that an audit had found rotten (`control.TestAnotherExecutorsLieDoesNotKeepAStoreThatAnAuditFoundRotten`).
- Two lies left the cell `DEGRADED` for a sweep, by an alarm about two standbys (`control.TestTwoLiesLeaveNoAlarmOnceTheirWitnessesHaveGivenWay`).
- After six lies every honest copy was doubted, and the seventh liar still had its key 40 s later (`control.TestAVariantThatDifferentCopiesOutvoteIsRebuiltAfterEveryLie`).

The first tests fail when the kept store or the doubt is taken out. The handover was not tried at full load.

A third reader read the change that keeps only the first store. If an executor has lost one to a vote, and a rotten seat and a liar outvote its next before the suspects are cleared, that sound store is not kept,
and those two count among the three variants that let it go. The other copies of its variant remain. It was later reproduced and mended: that executor is now only dismissed, as if its witnesses were doubted (`control.TestAnExecutorsSecondOutvotedStoreIsKeptToo`).

## A test that the fix made wrong

`TestEveryCopyOfAVariantLies` failed once, with no wrong answer or refusal. Its holders had outvoted two liars and given way, so the standby that it meant to seat held the seat already, and the test killed it with the other copies.
It now kills only the others. The copy must still vote through the final reading and keep its seat.
A second reader found, by reading, that other tests with several lies could pick a holder that was about to give way. So the rig's wait for a whole cell now lasts until none is. No demand changed.
