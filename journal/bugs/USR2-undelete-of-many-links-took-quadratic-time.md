# USR2: `undelete` of many hard links took quadratic time

## Who found it

Independent testing of an archive's daily work on 1270936f.

## How it showed

A file with 16,000 names took 60 s of processor time.

## Cause

Each name sorted all of the file's records, and went through them.

## Fix

They are sorted once, and each notes how far back the chain is unbroken. A name needs two binary searches.

## Cost

24 bytes for each record.

## Test

`TestANameOfAFileWithManyCostsNoPassOverItsRecords`.
