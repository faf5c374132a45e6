# CON1: a run of a part said that the archive was clean

## Who found it

Independent testing of the console on 1270936f. Testing of the operator's tools saw that an administrator whose uid is not 0 was shown no damage.

## How it showed

After `verify /empty` the console showed a green "none found damaged", with that run's date and counts.

## Cause

The judgement took the last run of any path. And the results are attributes that only uid 0 can read.

## Fix

`health.Verified` is clean only with a reading of the whole tree, and gives that reading's counts and date. Runs of parts count if a listing shows that they leave nothing out, since an archive may have a schedule for each volume. Otherwise it is `partial`.
Runs of a part no longer put off the day when the whole is overdue, and then it is `overdue`. An administrator reads the results as uid 0.

## Cost

A listing of the root for each `status`, if a part has been verified since the whole.

## Test

`TestOnlyRunsThatCoverTheTreeMakeItClean`, `TestWhenVerifyIsOverdue` and `TestEveryAdministratorIsShownDamage`.
