# Y16: files could be removed past the trash

## How it showed

Independent testing of the trash on 5b613b91 found it. A user renamed each to a name of the form that `put` gives unfinished files. Neither `trash` nor `undelete` showed them.

## Cause

Such records were hidden by their name alone.

## Fix

`trash` hides only those that are empty and have the mode of an unfinished file. `undelete` also leaves out one that belongs to a name in its directory, if that has the same contents or root removed it. The others come back last, since other files may need their names first.

## Cost

A page with such a record costs a listing of its directory. A user's killed `put` whose original then changed can leave one that comes back.

## Test

In `client/archive`, and failing without the fix: `TestAPartialNameHidesNoContents`.

## Attacked

On rules 7 its script passes, with and without its trigger.
