# RM6: `ls` passed a symlink that it might not follow

## Who found it

Independent testing of the fix of H4.

## How it showed

Under rules 7, `ls -R /scans/` printed only that path and exited 0, if it was another user's symlink.

## Cause

`ls` showed the link itself, whatever had kept it from the target.

## Fix

It fails if the path ends with a slash, or the cause is an outage.

## Cost

None.

## Test

`ledgerline.TestLsFailsOnADirectoryBehindASymlinkThatItMayNotFollow`.
