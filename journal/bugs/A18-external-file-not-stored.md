# A18: `put` stored nothing for a file that was recorded with `point --external`

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. It said "unchanged", and `get` still failed.

## Cause

It compared the digest and ignored the locator. So did `undelete`.

## Fix

That of [J30](J30-put-confirms-lost-contents.md). The new file keeps the extended attributes that only the recorded one had. `undelete` checks that a file which it may replace has its blob.

## Cost

The external locator goes to the trash with the recorded file.

## Test

In `client/archive`, and failing without the fix: `TestPutStoresAgainWhatTheStoreCannotGiveBack` and `TestUndeleteBringsBackContentsThatAnExternalLocatorReplaced`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. No other case was tried.
