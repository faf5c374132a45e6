# Y9: a user's `undelete` took another user's directory

## How it showed

Independent testing of the trash on 5b613b91 found it. Alice got Bob's removed directory as her own, and his files then stayed away in silence.

## Cause

She is shown all directories in order to pass through them, and each was made.

## Fix

In place, a user makes no directory that was not hers. It is named if she removed it or has something in it.

## Cost

A user whose file was in another's removed directory needs `--to`, or root.

## Test

In `client/archive`, and failing without the fix: `TestAUserTakesNoOthersDirectory`.

## Attacked

On rules 7 its script passes, with and without its trigger.
