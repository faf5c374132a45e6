# TF3: a late `store release` undid `store set`

## How it showed

Independent testing of the operator's commands on 1bceb6ac found it. While entries came and went in `/`, a `store release` that stalled gave the cluster its former store back. A confirmed file could then not be read.

## Cause

The root's version is the only guard that its attributes have, and any user can keep that changing. So the seventeenth try went unguarded.

## Fix

Every try is guarded. After a conflict the command takes a cache lease on the root, which makes other writes wait for its own. If it has not got through in 30 s, it fails.

## Cost

Writes in `/` can wait for 0.4 s. Under rules 5, over a link too slow for three round trips in that time, or beside a user who keeps the root contended, `store set`, `store release` and `export` can now fail while `/` keeps changing.

## Test

`TestTheStoreIsAssignedOnlyUnderAGuardHoweverBusyTheRootIs`.

## Attacked

The change was read, and its script passed with and without the trigger.
