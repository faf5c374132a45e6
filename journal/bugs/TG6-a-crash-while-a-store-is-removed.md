# TG6: a crash while a resync removed the store

## How it showed

Independent testing of the core on a8b21141 gave it as a lead, from reading. It was shown only in a test.

## Cause

A resync that begins afresh removes the store file by file. After a crash the executor opened what was left, which a variant may take for another release's. Such an executor is never rebuilt.

## Fix

An executor whose list says that it lacks everything removes the store before it opens it.

## Test

`TestAResyncOutlastsACrashWhileItRemovesTheStore` in `internal/core/checkpoint`.

## Attacked

The latest fix was read by an independent tester, who found nothing.
