# TD3: a mapped header turned appended records into zeros

## Who found it

Independent testing of the mount against a local disk, on 1bceb6ac.

## How it showed

One process wrote a mapped header while another appended to the same page. Every call succeeded, and up to half of the synced records were saved as zeros.

## Cause

The mapper's view read the page, with the new record, before Linux had the new size. Linux zeroes a page beyond its size, when it writes it back and when it takes a size. The mount took those zeros for the mapping's.

## Fix

Each remembered page has the sizes at which Linux may have cut it (`cuts.go`). Zeros beyond such a size are no change. That is right only if no program can have written them, so a view that may be mapped
gets its sizes from `giveSize`, one at a time, and such pages are dropped before any program is told the size. Linux is made to ignore a new size in the reply to a lookup or a `stat`.

It never ignores that of a `chmod` or a `link`, and does not say when it has acted on one. Where the zeros may be either's, or are mixed with other new bytes, the mappers get `ESTALE`.

| Option | Verdict |
|---|---|
| Fill no page beyond the size that Linux surely has | On paper: readers would get zeros between its taking a size and dropping the page. |
| Never count zeros from a former end on | On paper: it loses the write of a consumer that clears the latest record. |
| Know a cut by the length of its write-back | Tried. It still lost 4 of 1,200 records, so it seems that Linux cuts at one size and sends with the next. |
| That, and mark a page as it is read | Chosen. |

## Cost

More pages are dropped while a file that is open for reading and writing grows behind its view. A loop of `fchmod` beside the failing case makes the mapper fail with `ESTALE`.

## What remains

If Linux takes over 2 s to act on a reply, its cut is not expected. A mapping that clears bytes beyond every size that its machine has shown is ignored, like any write beyond the end.
The kernel's part is inferred from its behaviour on 7.3 and from an older source. The fix does not depend on whether a write-back zeroes anything. Its tests and one seed of `header` pass on 6.1 under qemu.

## Test

`TestTheKernelsZerosBeyondAFormerEndAreNotSaved`, which fails without the fix, and the scene `header` of `TestAgainstADisk`. `TestAMappingCanZeroWhatHasJustBeenAppended` guards the other side.

## Attacked

The change was read, and its script passed with and without the trigger. No further case was tried.
