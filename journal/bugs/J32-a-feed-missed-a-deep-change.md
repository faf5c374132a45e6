# J32: a feed missed a change of a deep link

## How it showed

Independent testing on 5b613b91 showed it. Two moves sank a link over 256 directories beneath a feed, and its file was changed by another link.

## Cause

The purge announces along the nearest 256 directories only, so that its work is bounded.

## Fix

Under [rules 7](../rules-7.md) it leaves a job for the highest of those directories. That announces a change of the directory, with the flag `Missed`, and so on up to the root.
The true event is not carried upwards, because whether a feed may see it depends on every directory between them.

## Cost

A cell has the fix only once it is switched.

## Test

The limit "feeds far above a link" of each variant's `TestConformance`.

## Attacked

The change was read, and its script passed with and without the trigger.
