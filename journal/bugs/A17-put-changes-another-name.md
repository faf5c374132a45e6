# A17: a `put` of one file changed the mode and owner of another

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. Two names had been deposited as links, and one had since become a file of its own. Its `put` gave both its attributes.

## Cause

Attributes were set on an inode that had other names.

## Fix

If the attributes differ and the copy has several names, a new one is deposited, for every type. The names that are still links in the original follow it.

## Cost

A change of a linked file's attributes stores its contents again.

## Test

In `client/archive`, and failing without the fix: `TestAPutOfOneNameChangesNoOther`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. A writer on a linked copy found RB1.
