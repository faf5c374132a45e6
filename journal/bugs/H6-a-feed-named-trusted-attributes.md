# H6: a user's feed named `trusted.` attributes

## How it showed

Independent testing of security on 5b613b91 found it. Her `watch` printed a name that her `xattr list` hid.

## Cause

Only the reads of §7 hid those names.

## Fix

[Rules 7](../rules-7.md) leave the name out when a feed is read, so older events are covered too.

## Cost

A cell has the fix only once it is switched.

## Test

`spec/cases/12-trusted.txt`, which shows both versions.

## Attacked

The change was read, and its script passed with and without the trigger.
