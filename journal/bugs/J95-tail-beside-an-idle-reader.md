# J95: `tail -f` missed a rewrite beside an idle reader

## Who found it

It was suspected from the code, and showed at the first try on two real mounts.

## How it showed

`tail -f` printed nothing for 8 s after the other mount had rewritten its file.

## Cause

The two descriptors are one inode to Linux, with one size and one set of pages. The idle one is promised its version, so the view does not move on.

## Fix

No answer is right for both, so the waiter is told: its `fstat` gives `ESTALE` once it has been held back for 5 s and five calls. Any reader's request for pages begins that count anew.

| Other option | Verdict, on paper |
|---|---|
| Move the view on, and refuse the idle reader as in [Q5](Q5-a-neighbours-lock.md) | It breaks that promise, and a mapping would change with no error. |
| A view for every open | A lookup does not say that an open follows, and every reader would cache the file anew. |

## Cost

It ends a `tail` that would have gone on once the other reader had closed the file.

## What remains

A waiter that the mount cannot see keeps its version and is not told. Linux names no handle and no position for an `fstat`, so that looks like one by any reader who is promised her version.

## Test

`TestAWaiterThatAnIdleReaderHoldsBackIsTold`. It fails without the fix.

## Attacked

A `tail -f` also ends beside one that polls every 5 s, though both followed on 5b613b91. That is open.

## The second fix

A poll whose handle is in doubt, as in a process with two descriptors, now counts for the version. It moves no view on, but leads to the same `ESTALE`.
`TestAWaiterWhoseProcessHasTwoDescriptorsIsTold` fails without that.
