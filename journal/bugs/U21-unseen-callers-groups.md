# U21: callers outside the PID namespace lost their further groups

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

A member of a directory's group got `EACCES` in it.

## Cause

The groups came from `/proc`, and such callers have the number 0.

## Fix

Linux has checked the call already, so the caller is given the group of each checked inode where that grants more. A creation that finds a file which Linux has not checked is sent back to it.
A `/proc` of another PID namespace is no longer read for groups or calls, since it showed those of some other thread.

## Cost

For those callers' groups, Linux's check is the only one.

## Test

`TestAnUnseenCallerHasHerGroupsAndNoOthers`.

## Attacked

The change was read, and its script passes with and without the trigger. No other case was tried.
