# C19: `FS.Open` of a forbidden directory did not return while it was busy

## How it showed

While eight writers made files in a directory of mode 700, another user's `Open` went on asking for 20 s, until its context ended.

## Cause

It tried again after any error, for as long as the version had changed.

## Fix

A denial is final. Other failures are tried again only for the client's patience.

## Cost

None.

## Test

`client.TestOpeningWhatKeepsChangingEndsWithItsError`, which fails without the fix.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. The rest was attacked only by reading, and nothing was found.
