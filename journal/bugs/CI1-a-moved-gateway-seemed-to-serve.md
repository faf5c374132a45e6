# CI1: `status` said that a moved gateway served before it had started

## How it showed

`TestClientsFollowTheirGateways` failed once in a whole run on an overloaded machine. It had seen a whole cell with the gateway in its new place, and then that gateway as down.

## Cause

The logs show that the new machine's warden had the layout 75 ms before the leader dropped its link to the old copy. The view took the place from the one, and the role from the other. That code is older than 5b613b91.

## Fix

A gateway counts as serving only by a link that is as new as the copy which its warden reports.

## Cost

None.

## Test

`TestTheLinkOfAFormerCopyDoesNotCountForANodeThatHasMoved` in `monitor/census`.
