# RJ7: a private mapping of a held file showed unsaved text

## Who found it

Independent testing of the fixes to the mount's contents, on 511f982f.

## How it showed

A reader opened a held file through `/proc` and mapped it privately. She saw what an earlier writer then stored in his mapping.

## Cause

Such an open gets the writer's pages, and Linux asks the mount nothing about a private mapping.

## Fix

That open gives `ESTALE` while a writer's process has a shared mapping of the file. Refusing it beside every writer was rejected, since plain reads are right there.

## Cost

Such a reader must open the file by name.

## What the first fix left

The writer may map the file after her open, or in another process than the one that opened it.

## Test

`TestALockedFileThatHasAWriterOpensOnlyByName` in `internal/tools/mount`, seen to fail without the fix.

## Attacked

A writer who maps the file after her open still showed her unsaved text.

## The second fix

The open is the only call that the mount can refuse, so it now gives `ESTALE` beside every writer of the same pages. That deletes both exceptions.
The cost is that plain reads through `/proc` or a bind mount of the file are refused too, until the writers have closed it.
