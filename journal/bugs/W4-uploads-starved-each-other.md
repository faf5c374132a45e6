# W4: uploads starved each other on a slow link

## How it showed

Independent testing of buckets on 5b613b91 found it. Over 10 Mbit/s, `put` failed three files in four, though the link was full throughout.

## Cause

Hundreds of uploads shared the link, and a byte counted as sent when the socket took it. So each seemed to stand still while its buffer drained.

## Fix

A bucket has a window of 4 to 512 uploads, for the mount as for `put`. It grows while they keep moving, shrinks when one stands still for 3 s, and falls to 4 at a stall.
Time that an upload spends waiting, or stalled beside others, is not held against it while those move. A socket takes at most 32 KiB that it has not sent.

## Cost

A job begins with 16 uploads at once, and needs five round trips to reach 512. A server that takes over 3 s for each answer gets four at once. An upload that never moves beside others that do fails after ten tries, and not after 30 s.

## Test

`TestUploadsDoNotStarveEachOtherOnASlowLink` and the other tests of `blob/uplink_test.go`.

## Attacked

During a `put` of 401 files, the link to a bucket was cut for 3 s, and frozen for 22 s. Both runs copied everything. Frozen for good, the run failed after 38 s, and the next one finished the copy. A slow link was not tried again.
