# J22: a mapping showed text that was written after a hold

## Who found it

Independent testing of the known issues on 5b613b91.

## How it showed

An earlier mapping showed a later write for 10 s and more. So did one that was made after the hold, through `/proc/self/fd`.

## Cause

Nothing told the mount of the hold. And a descriptor that reads past the writers' pages could still map them.

## Fix

The question that follows each write ([U11](U11-attributes-beside-a-draft.md)) finds the hold, and the draft and its pages are dropped. Such a descriptor can no longer be mapped shared, as on Linux 6.1.

## Cost

In a vault, a file that is written while it has a reader costs one write to the cell with each such question.

## What remains

An earlier reader sees the text until the answer comes, or until Linux hands over a mapping's page. A private mapping through `/proc` shares the writers' pages, and Linux asks the mount nothing about it.

## Test

`TestAnEarlierMappingLosesWhatIsWrittenToALockedFile`, `TestALockedFileThatHasAWriterOpensOnlyByName` in `internal/tools/mount`. Each fails without the fix.

## Attacked

The reproduction passes. The private mapping that remains was reproduced (RJ7).
