# USR3: a repeated deposit locked an invalid bag

## Who found it

Independent testing of an archive's daily work on 1270936f.

## How it showed

A deposit broke off, and was repeated with a file renamed. It exited 0, and the vault held the file under its former name too, in no manifest.

## Cause

Only the local bag was judged, and `put` removes nothing at the target.

## Fix

Before it deposits anything, `put` walks the target. It names each payload file, manifest or standard tag file that the bag lacks, and each file that differs and would stay, and refuses the bag.

It does not see a file that somebody adds to the target during the run.

## Cost

One walk of a target that exists.

## Test

`TestABagIsRefusedWhereItsCopyWouldBeInvalid`.
