# R12. `deploy` made a new authority if it found none

## How it showed

With `authority.pem` away, `deploy` succeeded without a word, and replaced the administrator's key and every deputy.

## Cause

A missing file was taken for a new cluster. `up` did the same with `keys/authority.pem`, and both made a new layout in place of a missing one.
Both also took another cluster's authority for their own. `cert` only ever reads the authority.

## Fix

An authority or a layout is made only in a folder that holds nothing which is written after it (`deploy.Folder.CheckIntact`), and an authority must be that of `admin/`.
`cert issue --out` also refuses a cluster's folder whose authority is away.

## Cost

None.

## Test

`TestNoAuthorityOrLayoutIsMadeInPlaceOfOneThatIsMissing`, whose six cases all fail without the fix.

## Attacked

A second reader saw the test fail with the commit undone, and the reproduction pass. An imported folder and a moved one still start.
