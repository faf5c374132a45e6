# RI3: `undelete` refused a linked file in a private directory

## How it showed

Independent testing of the redesigned `undelete` found it. A file with two names in one 0750 tree was overwritten. `undelete` said that it was now open to somebody new. On rules 7 that also took a `touch`.

## Cause

After a change without a record, Y13's check took any name outside the given path to be public.

## Fix

The names are sought beneath the outermost directory that keeps somebody out, and judged by where they are.

## Cost

One walk of that directory, in a case that was refused.

## Test

In `client/archive`, and failing without the fix: `TestLinksInOnePrivateTreeBarNoFormerContents`.
