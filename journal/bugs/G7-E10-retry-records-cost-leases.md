# G7, E10: a name's retry records cost it its leases

## How it showed

Independent testing of the clients and of the core on 5b613b91 each found it. After thousands of large replies, an idle cell refused a user's renewals for a minute.

## Cause

Both refusals for retry units bound every write that has a request ID.

## Fix

Under [rules 7](../rules-7.md) they refuse no `Renew`, `Release` or plain `Close`. Beyond the quota, a record is kept only for a release or close that succeeded, which frees a record of another table.
Keeping all their answers was rejected: one name has two million slots.

## Cost

Beyond the quota, a repeated `Renew` runs again, and may give a later deadline. A cell has the fix only once it is switched.

## Test

The limit "renewals beyond the retry units" of each variant's `TestConformance`.

## Attacked

The change was read, and its script passed with and without the trigger.
