# TJ2: a `Link` of a missing source gave `EXISTS`

## Who found it

Independent testing of the clients on a9c50f9f.

## How it showed

With several cells, a `Link` or a `Rename` with `NoReplace` to a taken top-level name always gave `EXISTS`. One cell first looks at the source and the guards.

## Cause

The client answered from its read of the target alone.

## Fix

It also reads the source, shows by their versions that both were there at one moment, and checks the guards.

## Cost, and what remains

Two or three more reads for such a refusal.

## Test

`TestAMissingSourceCountsBeforeATakenTopLevelName`.
