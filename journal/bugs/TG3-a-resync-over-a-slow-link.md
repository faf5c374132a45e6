# TG3: a resync over a slow link kept almost nothing

## How it showed

Independent testing of the core on a8b21141 found it. Behind 20 Mbit/s, three resyncs filled the link and dropped nearly all that arrived.

## Cause

Each source's window began at 12 MiB, and never fell under 768 KiB. A lane gives up after 5 s, and a source's debts are forgiven after 10 s, so more was asked for than could ever arrive in time.

## Fix

A window begins at 256 KiB, grows fourfold with each range until records queue, and can fall to 32 KiB. One whose debts are forgiven begins again.
With only the usual growth, a fast wire carried 136 MB/s between the fifth second and the tenth, where a test demands 200.

## Cost

A resync takes about two seconds longer to reach its pace.

## Test

`TestAResyncOverASlowWireKeepsWhatArrives` in `internal/core/checkpoint`.

## Attacked

Its script passes on real processes. Reading found nothing more.
