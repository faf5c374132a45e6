# V1a: a hold locked a deposit under its partial name

## How it showed

A known issue of 5b613b91. A hold that was placed above a file just before `put` named it left the whole file locked under its partial name.

## Cause

The hold froze the file as soon as it had contents, which was before its rename.

## Fix

That of [H10](H10-a-hold-froze-half-a-deposit.md). A run of the known issues' tests showed that it had ended this bug too.

## Cost

A cell has the fix only once it is switched to rules 7.

## Test

`TestAHoldDuringADepositLocksNoPartialFile` in `client/archive`.
