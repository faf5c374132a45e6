# TF5: a repeated `get` left the old extended attributes of a linked file

## How it showed

It was found by independent testing of the archivist's commands on 1bceb6ac. A file with two names got a new `user.*` value in the archive. `get` exited 0 and left the old one, even with a slash. Release 0.5.0 did so too.

## Cause

`get` changes no file with several names in place. It judged whether such a one needs replacing by its mode, owner and time alone.

## Fix

It compares the extended attributes too. A new regular file inherits those that only the former one had.

## Cost

A linked file is fetched again when one of them changes.

## Test

In `client/archive`, and failing without the fix: `TestGetUpdatesTheExtendedAttributesOfALinkedFile`.
