# OPS13: `undelete --since` missed overwrites in silence

## Who found it

A known issue, for which independent testing of the operator's tools on 1270936f made a script.

## How it showed

After `trash drop --by-uid`, `undelete --since --replace` exited 0 and left two spoilt files unnamed. One was overwritten in place, and one saved by a rename.

## Cause

A record from before the time stood for the dropped one, since all of one span have one deadline. And without the record of what it replaced, a renamed file is a new one.

## Fix

A blob's name has the version that it replaced. If that is later than the last record's, an overwrite lacks its record. An empty file has no blob, and gets a warning.
`trash drop` notes in the root from which directories it took removals, and of what time. `undelete` warns of the new files there. It cannot fail for them, since most are just new.

What remains: a user is not shown that note. A rename's record that has expired, or whose drop was killed, leaves none.

## Cost

One write for each drop, and one read for an `undelete --replace` that meets a new file.

## Test

`TestADroppedRecordHidesNoOverwrite`.
