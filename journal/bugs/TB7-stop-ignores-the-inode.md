# TB7: `watch --stop --inode` ended another directory's feed

## Who found it

Independent testing of the clients.

## How it showed

The feed of the directory that had taken the path ended, and the old one's went on.

## Cause

`--stop` ignored `--inode`.

## Fix

It stops by the number if one is given.

## Cost

None.

## Test

`ledgerline.TestStoppingByInodeEndsThatDirectorysFeed`.

## Attacked

The change was read, and its script passed with and without the trigger.
