# USR6: the inventory lacked the sum of a file of holes

## Who found it

Independent testing of an archive's daily work on 1270936f.

## How it showed

`find --csv` left the column `sha256` empty for a file that `cp -a` had made by setting its size.

## Cause

Such a file has no voted digest, and only the manifest worked the sum of its zeros out.

## Fix

The inventory uses the same sums. Above 64 GiB the column stays empty, as a manifest leaves such a file out.

## Cost

About a second for each GiB of the largest such file.

## Test

`TestTheInventoryHasTheSumOfAFileOfHoles`.
