# TH3: a mount kept a version that the cell had lost

## Who found it

Independent testing of the clients and connectors on a8b21141.

## How it showed

After `admit --accept-loss`, a running mount read a lost save for good, `cp -u` copied nothing, and writes gave `EIO`.

## Cause

A node ignores attributes with a lower version, as those of a reply that was overtaken.

## Fix

Such a reply makes the mount ask the cell again, past its cache. If that answer is lower than what was known before the question, the node takes it (`rollback.go`).

Refusing every client after an admission was rejected on paper: most admissions lose nothing. By reading, the Go client's cache needs no change, since no cache lease from before a leap is renewed.

## Cost

One read for each reply that was overtaken.

## What remains

By reading: if a session is older than the lost rounds, its client is not told of a lease that was granted in them until it renews or releases that. The manual says to restart the clients.

## Test

`TestAMountForgetsWhatTheCellHasLost` in `internal/tools/mount`, seen to fail without the fix.

## Attacked

Only by reading, which found nothing.
