# TL1: `collect` could not free a folder that was out of inodes

## Who found it

Independent testing of the operator's tools on a9c50f9f.

## How it showed

Small files used up an ext4's inodes. They were removed and their trash dropped, but every form of `collect` failed with "no space left on device".

## Cause

A collection wrote the summaries of old traces, and the links between eras, before it removed anything.

## Fix

It removes the dead blobs first. A full folder does without the summaries, which guard only against a bucket's users, and without the links, which the next run makes.

## Cost

None.

## Test

`blob.TestACollectionFreesAFolderThatIsOutOfInodes`, which fails without the fix.
