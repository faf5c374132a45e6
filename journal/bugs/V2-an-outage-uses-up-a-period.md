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

## What the first fix left

A file got no last end if its first was not later than the time of the switch, so that the switch would lock nothing again. We had thought the case of a file that was unsettled then too narrow to be worth a gauge.
Independent testing showed it on real cells, and found a plainer way to it: any import of an older release's backup that is older than the period. So the switch now notes its lease time too, and the exception is only for files that were old by then.

To have an import date the switch by its backup would instead have locked again the files whose periods had ended since.
The tests are `spec/cases/11-unsettled-at-the-switch.txt` and `TestADepositOfTheLastReleaseThatSettlesAfterTheSwitchHasItsPeriod`, which failed before.
