# UU1: verifying the second copy ended the first store's alarm

## How it showed

A trial as a new user damaged a blob, ran `verify`, and then `verify --store COPY`. `status` said healthy while the file could not be read.

## Cause

Findings and results were kept by inode and path alone, and a copy passes every test of a store's identity.

## Fix

[Runs at another address](../verify-findings.md#runs-at-another-address) has the options. The reverse is mended too: damage in the copy alone raised the cluster's alarm.
A resumed run skips the files that are not in the set, so a run's checkpoint stops at a file that is bad only in the copy.

## Test

`client/archive/vantage_test.go`.

## What a later test found

- **A run that could not open its store raised no alarm if it had been given `--store` or `LEDGERLINE_STORE`.** That held for a schedule too, and for the cluster's own folder with a last slash.
  Every such failure was kept under one placeholder, so as to keep no secret, and the placeholder had no schedule. Now `blob.OtherAddress` spells an address as an opened store would, and only a malformed one gets the placeholder.
- **A run from cron, on a machine that reaches the store only as a share, raised none either.** A record now says that its last run did not reach the cluster's address.
  We rejected an alarm for every failure from such a machine: one mistyped address would raise an alarm that no run there could end.
- **Cold objects met both fixes.** They counted as missed, so an archive with a lifecycle rule was degraded for good. And a file that only the copy lacked entered the set, since its cold original could not be shown intact.
  They still stop a run's checkpoint, or a resumed run would count them as read. A finding that 0.6.0 made of a cold object stays until that is restored and read: most findings are kept without their cause, so none can be told from real damage.

The tests are `TestAFailedRunRaisesAnAlarmWhereverItMayHaveReadTheClustersStore` and `TestVerifyCallsAColdObjectUnchecked`.
