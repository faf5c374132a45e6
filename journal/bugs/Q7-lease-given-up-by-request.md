# Q7: a lease that was given up through `Do` still vouched

Found by independent testing of every promise against a record of requests on 5b613b91.

## How it showed

After `Session.Do` with `Release` or `CloseSession`, a rival had the lease, and the first `Lease` had no error.

## Cause

Only `Lease.Release` and `Session.Close` ended the client's own record.

## Fix

Every request passes `cell.add`, which now ends what a `Release`, a `Close` with a lease, or a `CloseSession` may free, before it is sent (`client/givenup.go`). That includes requests that the caller numbers itself.

## Cost, and what remains

The `Lease` ends even if the request is then refused, as with `Lease.Release`, and the cell's lease expires. A client cannot know of a request that another client sends in its session.

## Test

`TestALeaseVouchesForNothingThatARequestHasGivenUp`.

## Attacked

Its script passes with and without its trigger. A reading of the rules found no other request by which a session ends or shortens its lease: `Renew` never brings a deadline forward.
