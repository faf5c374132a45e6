# `undelete` had a vault lock a part

## How it showed

A deposit into a compliance vault broke off, and the part was removed. `undelete` brought it back and exited 0, and the vault locked it.

## Cause

`undelete` made every file as a finished deposit. It never read the state in the record.

## Fix

A part comes back as a part, is named, and fails the run. `trash` shows it. See [the design](../undelete-and-parts.md).

## Test

`archive.TestARemovedPartComesBackAsAPartAndIsNamed`, and the others in its file.
