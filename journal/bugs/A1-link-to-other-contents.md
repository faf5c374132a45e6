# A1: `put` gave a name the contents of another file

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. One name of a linked file was replaced during the run, or its inode number was used again. Another name was deposited as a link to the wrong contents, with exit 0.

## Cause

The walk's device and inode number were trusted for the whole run. `get` compared even less.

## Fix

A further name becomes a link only if a fresh `stat` agrees with the file that was really read in device, inode, size, mtime and ctime. Both commands make the link under a partial name, and check that it leads to the copy as it was made.

## Cost

Two writes for each link. A file whose ctime moves during the run is deposited once for each name.

## Test

In `client/archive`, and failing without the fix: `TestAFurtherNameGetsItsOwnContents`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. A tree with linked files, symlinks, FIFOs and a device was put, fetched and undeleted, also with 24 descriptors.
