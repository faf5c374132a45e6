# L3a: a rotten seat and a liar got sound stores deleted

## How it showed

One record was altered in a seat and in a seated liar, and a client read it once a second. Every read was wrong, each had the third seat wiped, and a sound variant was quarantined.

## Cause

Two seats that outvoted a third were taken as proof that it had lied. Nothing looked at those two, and they kept their seats.

## Fix

The outvoted executor loses its seat as quickly as before. The two that outvoted it become *suspects* in the log (`state/suspects.go`).

- While there is a suspect, no store that was found wrong is deleted. Other deletions go on, so a liar holds back only its own stores.
- A suspect is cleared when audits cut after the vote have borne it out over every key (`certify/suspects.go`), or when it is condemned. So rot that is in
  its store is found first: it is condemned, or there is a tie. Those whom it outvoted then no longer count as liars when their stores are to be deleted.
- A suspect that outvotes a second time is *doubted*. It gives way at once to another copy of its variant, and keeps its data and its process. Until then
  those whom it outvotes lose their places, but keep their stores and get no strike. They get both once the audits have borne it out, and more lies do not restart those.

So a client that keeps reading the record has two sound stores set aside, none deleted, and wrong answers for as long as two changes of seat take, however large the state is.

Kept stores leave a liar's executors down for longer, and the simulator then found a leader that waited for one of them to confirm its log, while that one waited for a leader (seed 59, with five monitors).
An incarnation that the log has condemned was sent no later round, so it is no longer awaited (`logcheck.TestALeaderDoesNotWaitForACondemnedExecutorThatWaitsForIt`).

## What remains

**The first wrong answers cannot be prevented.** When a and c have agreed and b has not answered, the gateway has the very messages that it would have if b were a
silent liar, or dead, and it must then answer. Waiting for the third, even only after a dissent, gives a liar a veto. When b has dissented, the messages are those of b lying.
Only another copy of a could tell, and standbys do not execute. A variant with one copy keeps its seat for the same reason.

**Rot that the disputed write replaces.** Its result is acknowledged and certified by the two, and so enters every store. No audit differs after that, the suspects are cleared, and the sound store goes.
Two ways were considered, and neither was built. Other copies of the witnesses could replay the round, but they pass it within a quarter of a second, so every lie would have to hold up the checkpoint that the successor needs.
Every store could digest the old values of a checkpoint's keys, which is a cold read for each, at that same moment. `control.TestARottenSeatAndALiarGetNoSoundStoreDeleted` shows this case, and is still expected to fail.

If both sound stores that are set aside are of one variant, it may be quarantined, and needs `pardon`.

## Cost

A liar's store stays for one sweep, which is about a day at 200 GB, and a new leader starts the count again. Meanwhile that executor stays down if it is condemned again, or has no room for two stores.
A liar that is outvoted twice within a sweep has two healthy seats handed over, and a third lie before that is done costs it the seat at once, and its key only after a sweep or two.
A suspect that is down keeps those stores until it returns or is rebuilt. Only an executor that was found wrong waits for that.
The log has three new fields and the state two. Monitors and wardens of the last release ignore them, and delete as they did before, and no more.

## Test

The tests of `control/suspects_test.go`. Two transcripts changed: `quarantine.txt` shows the two seats handed over, and in `tie-break.txt` the third copy is wiped later.

One run on real processes, with 50,000 files and ten reads a second, gave two wrong answers, 0.1 s apart. Two sound executors were set aside, both witnesses were replaced
within 0.2 s, and the rotten copy and the liar were condemned 2 s after the first read. It is not kept as a test, since the audit often finds the record before a client does.
