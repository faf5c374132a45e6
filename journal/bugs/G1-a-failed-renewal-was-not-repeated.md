# G1: a renewal that failed was not repeated

## How it showed

Independent testing of the clients on 5b613b91 found it. A silence of 21 s ended a lease of 45 s, and killed its command.

## Cause

Leases and sessions each had their own code for renewing, and only that of sessions tried again.

## Fix

One `renewer` serves both. After a failure it tries again within 320 ms. A lease's first renewal counts from when the grant was sent, since that may have waited.

## Cost

None.

## Test

`client.TestARenewalThatFailsIsRepeated`.

## Attacked

Nine clients contended for leases of 0.3 to 1.8 s, with fenced writes, through 14 kills and pauses of nodes. No two held one at once, tokens rose, and every write's answer was true.
