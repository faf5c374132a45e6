# C21: with several cells, a handle on the root reached only the first cell

## How it showed

A `List` through a handle on `/` showed forwards and not the volumes. A `SetAttr` through it changed the mode in one cell, and an ordinary user still made a volume.

## Cause

A request with a handle went straight to the handle's cell.

## Fix

If the operation would concern every cell, the client first reads what the handle is on, and routes a request for the root as it does by path.

## Cost

Among several cells, `List`, `Retain`, `Watch`, `Changes` and a `SetAttr` without contents take one more read when they name a handle.

## Test

`client.TestTheRootIsOneThroughAHandle`, which fails without the fix.

## Attacked

The original reproduction passes, and the test fails with the fix taken out. The rest was attacked only by reading, and nothing was found.
