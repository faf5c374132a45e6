# OPS9: after `recover`, one monitor started on two machines

## How it showed

It was found by independent testing of the operator's tools on 1270936f. A monitor had moved, and two machines still had their former folders. Every `recover install` succeeded, and the cell got no leader.

## Cause

Each machine wrote the membership of its own folder into the new log.

## Fix

The recovered log names its layout, and `recover install` refuses a folder with another, unless that only replaces machines. A recovered log also takes no part until it is on a majority with the same generations. [lives](../lives.md) has the mechanism.

## Cost

A machine with a stale folder must be copied the current one before `recover install`.

## Test

In `internal/tools/recovery`: `TestALogIsInstalledOnlyWithTheLayoutThatItWasMadeFor`.
