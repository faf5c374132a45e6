# TL6: `deploy --apply` asked for a folder before it had written it

## Who found it

Independent testing of the operator's tools on a9c50f9f.

## How it showed

After a change of `host`, it said to copy the machine's folder a second too early. A script that obeyed at once started a warden that never joined.

## Cause

The run first gives silent wardens a moment to answer, and that wait had the same text as the later one.

## Fix

The first wait gives no advice.

## Test

`TestNoFolderIsAskedForBeforeItIsWritten`.
