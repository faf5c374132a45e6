# A8: `put` opened a closed directory while it filled it

## How it showed

It was found by independent testing of the archive's commands on 5b613b91. A user whom the original's group or ACL kept out fetched a file from the unfinished copy.

## Cause

A new directory had the original's bits from the start, and its group and the ACL's narrowing only at the end. One that existed kept its wider mode until then, in `get` too.

## Fix

A new directory is 01700 until it is done, in `undelete` too. `put` and `get` first narrow one that exists. The ACLs of FIFOs and devices are read, and `get` removes the ACL that a new entry inherits.

## Cost

Other users see nothing of a directory until it is whole. A directory that keeps its own attributes, such as a shared target or a vault's own, still decides who reaches what is put there.

## Test

In `client/archive`, and failing without the fix: `TestADirectoryIsClosedWhileItIsFilled` and `TestAFoldersDefaultACLOpensNoCopy`.

## Attacked

A second tester read the change, and ran the reproduction with and without its trigger. `put` and `undelete` were killed and resumed, the first also in a held vault. A source that had lost a name found RB2.
