# J31: a gRPC `Watch` did not say that it had lost events

## Who found it

A reading of the journal, and then a script on 5b613b91.

## How it showed

After `rm -r` a reader had 0 or 1 of 20 removals, and then a bare `NOT_FOUND`.

## Cause

A feed ends with its directory, and the gateway passed the code on.

## Fix

`Watch` and `Changes` say from which cursor changes were missed, as the Go client does. The code stays, for programs that go by it. Keeping the events would need a feed that outlives its directory.

## Cost

None.

## Test

`gateway.TestAReaderIsToldThatARemovedDirectoryTookEventsWithIt`.

## Attacked

The change was read, and its script passed with and without the trigger.
