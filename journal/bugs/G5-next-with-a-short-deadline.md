# G5: `Watcher.Next` with a short deadline never read the feed

## Who found it

Independent testing of the client and the commands on 5b613b91.

## How it showed

None of 370 calls of 40 ms gave a confirmed event.

## Cause

Each call began its pause of 50 ms afresh, and gave up its read at its end.

## Fix

The pause and the read belong to the watcher, and outlast a call.

## Cost

A goroutine for each read.

## Test

`client.TestCallsOfNextWithShortDeadlinesAddUp`.

## Attacked

The change was read, and its script passed with and without the trigger.
