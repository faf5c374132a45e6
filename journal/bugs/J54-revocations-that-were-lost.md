# J54: a recovery or a new cell could miss a revocation

## Who found it

An independent reading of 5b613b91.

## How it showed

After a recovery from old copies of the folders, a revoked certificate was no longer barred. And the first cell gave its list to a cell that it did not yet announce, which would then serve while commands did not know of it.

## Cause

Only the cells kept revocations, and a new cell's start did not wait for its announcement.

## Fix

`cert revoke` notes each revocation in the authority's folder, and `recover` adds those to the new log. The first cell gives its list only to a cell that all its running gateways announce.

## Cost

A small file for each revocation. A new cell waits for the layout to reach the running gateways of the first.

## What is left

A revocation that was made without that folder is lost with its round, like any write. The recovery's report says so.

## Test

`TestARevocationOutlastsARecoveryThatLosesItsRound` and `gateway.TestACellThatIsNotYetAnnouncedGetsNoListOfRevocations`.

## Attacked

A second tester read the change, and did not try it on the real programs. Only `recover` read the notes, so [an `admit` lost a revocation](an-admission-lost-a-revocation.md). Those that an earlier release made have no note.
