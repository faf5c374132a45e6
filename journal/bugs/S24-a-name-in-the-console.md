# S24. The console showed a file's name

This is the console's part of S24.

## How it showed

After an audit had ejected a standby, `state.json` of the console that `up` serves, which needs no password, held a name from a directory of mode 0700.

## Cause

The console passed on an administrator's whole status. The subject of an audit's statement is the sweep's next key, which can be a name.

## Fix

It leaves out every statement's subject. The page never used them.

## Cost

`ledgerline evidence` cannot check the console's JSON. It is documented only for that of `status --json`.

## Test

`TestTheConsoleShowsNoFileName`, in `test/`, and `console.TestNoStatementsSubjectIsPublished`.

## Attacked

The console's own test fails with the fix taken out. By reading, the details that the judge writes for an ejection hold no key of the store.
