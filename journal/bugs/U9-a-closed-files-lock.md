# U9: an F_OFD lock was refused after its holder's close

## Who found it

Independent testing of the mount on 5b613b91.

## How it showed

About half of the tries just after the close gave `EAGAIN`, on the same mount and on another.

## Cause

Such a lock ends with the release, which Linux sends after the close has returned.

## Fix

A close that leaves such a lock puts up a sign, as in [U22](U22-a-distant-appender.md). A call that meets the lock waits while that is up (`closing.go`). Having every refusal wait 100 ms, as `flock` does, was rejected: SQLite is refused all the time.

## Cost

Two writes for such a close, two reads for each refusal by another machine, and a look at `/proc` for each `fcntl` lock. After a close that was not the last, a refusal can take half a second.

## What remains

A release that takes longer than that, or that follows an `munmap`.

## Test

`TestALockOfADescriptionHasEndedWhenItsCloseReturns` in `internal/tools/mount`. It fails without the fix.

## Attacked

Three mounts wrote ranges with and without locks, appended and counted under `F_OFD` locks, beside `trash drop` and `collect`, with a folder and with a bucket. Nothing confirmed was lost.
