# V2: an outage uses up a deposit's period

## Who found it

A review of the documents and the journal, as a suspected bug.

## How it showed

A cell was down for longer than a vault's period while a deposit had yet to settle. The file could be removed just after it settled.

## Cause

Settling goes by lease time, which stands still in an outage. The period ends at the ctime + the settling time + the period, in wall time. Settling takes no write, so nothing records when it was.

## What was tried

**A rule without new state cannot be right.** A file's ctime and *since*, and the round's two times, are the same whether an outage came before it settled or after. So any such rule lengthens every period at every outage, and locks again a file whose period had ended.
Its `until` would also move from round to round, which breaks what a cache lease covers.

**A list of outages** was built in a copy of the model. A round put its two times in a gauge whenever wall time had gained a second on lease time. A file's moment of settling was turned into wall time by the last such record before it.
A file that was eight seconds from settling at an outage of an hour then got its whole period, and a second outage changed nothing. It was not kept:

- A file that was 10 ms from settling still lost the whole hour, since its moment fell before the first round after the outage. To mend that needs the times of the previous round, which no record has.
- The list has no bound. Stalls lose lease time too, and to drop a record changes the `until` of files that have settled.
- Every `Stat` in a vault would search it, so each variant needs a new index that its views share, and backups a new kind of gauge. That is too much for an amendment just before a release.

## Fix

The first argument above was right, and asked too much. A period that is too long loses nothing, so [rules 8](../rules-8.md#an-outage-no-longer-uses-up-a-period-v2) lengthen it by every outage. A period that has ended in both times stays ended, since neither ever falls.

## Test

The conformance cases of §11 on a file's two ends. A script on the real programs, with an outage of 42 s in a period of 40, failed under rules 7 and passes under rules 8.

## What is left

A file gets no last end if its first is not later than the gauge *switched*, so that the switch locks nothing again. That also catches a file that had yet to settle at the switch, and then settles under rules 8 with no period.
It takes an outage under rules 7 that is longer than the period, or the import of an older release's backup that is as old. Both were seen on real cells, with a period of 15 s, and the same steps under rules 8 kept the period.

A mend needs the lease time of the switch too, so that the exception can be kept to files that were old by then. That is a change of the rules. An import could set *switched* to the backup's time, but would then lock again the files whose periods have ended since.
`test.TestADepositThatSettlesAfterTheSwitchHasItsPeriod` is expected to fail.
