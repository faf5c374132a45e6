# RG2: one symlink took a distant client longer than its patience

Found by independent testing of the fix of Q3, which brought it.

## How it showed

With two cells and 120 ms to them, `xattr get` and `chmod` through an absolute symlink, nine names deep, ended as outages after 4.8 s. 5b613b91 took 1.0 and 1.7 s.

## Cause

`unfold` took a round trip for each name. It ran for the look, again for the request, and again for a second look.

## Fix

It reads up to 32 names at once, and remembers them until it is done. The request starts from the path that the look has unfolded, and from the caller's again if that gives `NOT_FOUND`.

## Cost, and what remains

Names beyond a symlink are read in vain. Each further symlink or `..` still takes a round trip or more.

## Test

`TestTheNamesInASymlinksTargetAreReadTogether`.
