# RO1: a numbered `Mkdir` of a taken name got `NOT_PERMITTED`

Found by independent testing of the fixes for several cells.

## How it showed

An administrator gave `Client.Do` her own session and ID, and the name of another cell's volume. One cell answers `EXISTS`.

## Cause

To have `EXISTS` kept under the ID, the client renames the name onto itself. In the session's cell that is a forward, which the gateway defended.

## Fix

A rename onto its own path can have no effect, and is not checked.

## Cost, and what remains

None.

## Test

`TestANumberedWriteFindsThatAnotherCellsVolumeExists`.
