# CLI1: a vault locked a mixture of two copies

## Who found it

Independent testing of the clients and connectors on 1270936f.

## How it showed

A writer opened a part to resume it, and its mount was cut off before its first write. A second mount repeated the deposit. The first then appended, and the vault locked 34,500 bytes for a deed of 23,000.

## Cause

The check for another's save was left out for a writer that had saved nothing. It was also left out for one that joined a draft, and a later writer's save on the same mount wiped out what it went by.

## Fix

The mount notes for each file when it last found contents that it had not saved itself. A writer that began before that gets `ESTALE`, unless it empties the file first.

## Cost

None.

## Test

`TestAWriterThatWasCutOffBeforeItsFirstWriteAddsNothingToAnothersDeposit` in `internal/front/mount`.
