# TH2: a repeated `put` left a deposit unlocked

## Who found it

Independent testing of the clients and connectors, on a8b21141 or later.

## How it showed

A mount died before it closed a file that it had saved whole. `put` then said "unchanged", and the file never settled.

## Cause

Only a write of contents or size ends the state *abandoned*, and `put` sent neither for equal contents.

## Fix

`put` gives such a file its size again, if it changes its attributes anyway or the file is overdue (`client/archive/putseal.go`). Doing so for every unsettled file was rejected: a job that runs more often than the settling time would keep all its files unlocked.
A file with no digest is made anew, since the end of a dead writer's session would abandon it again. While that session lasts, `put` fails as for any file that is open, unless replacing was asked for.

## Cost

A few reads for each equal file that shows no retention. In a vault of mode `none` also one refused write for each.

## TH2a, and its rule

A run within the settling time passed over an abandoned file that has all the original's attributes, its mtime included. A later run mended that.
Under rules 7, `Usage` of an abandoned file has `more`, and `put` now asks that of the file in place of its directory. Attributes have no free bit, and older clients could not decode a longer form.
A file without a digest is abandoned only when its dead writer's session ends, so no run before that can tell.

## Test

`TestARepeatedPutHasAVaultLockWhatABrokenDepositLeft` fails without the fix. `TestARepeatedPutDelaysNoSettling` guards the other side. `TestAPutThatIsRepeatedAtOnceHasAVaultLockAnEqualPart` fails without the fix of TH2a.

## Attacked

Users repeated `put` under rules 5, 6 and 7, also in a vault of mode `none`. The fix had brought two false refusals.

- RU1: the seal needs write permission, so a user's read-only file failed with `ACCESS_DENIED`. Its owner now seals it through a handle (`TestAUsersReadOnlyFileSettlesWhenItIsPutAgain`).
- RU4: before rules 7, an empty file whose attributes had changed could not be made anew unasked. It is now sealed in place there (`TestATouchedEmptyFileIsPutAgainUnderRules6`). If a dead writer's session ends after that, the file needs a later run.
