# V2: an outage uses up a deposit's period

## Who found it

A review of the documents and the journal, as a suspected bug.

## How it showed

A cell was down for longer than a vault's period while a deposit had yet to settle. The file could be removed just after it settled.

## Cause

Settling goes by lease time, which stands still in an outage. The period ends at the ctime + the settling time + the period, in wall time. Settling takes no write, so nothing records when it was.

## The rule that would fix it

In §11, the `until` of a settled file that is not fixed becomes the later of the present one and now + (its *since* + the settling time + the period - the round's lease time). Every later outage would then lengthen the period too.

## Verdict

Open. A period is short by at most the outage, and the file is kept for at least the period from its deposit.

## Test

The known script `V2-an-outage-uses-up-a-deposits-period`.
