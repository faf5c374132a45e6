# SI3: a hold kept the parts of an upload

**Found by** independent testing of the S3 front end.

**How it showed.** A vault got a hold during an upload. A part that was sent again was refused, and the completed upload kept its parts after the hold was lifted.

**Cause.** A part's symlinks are members of the vault, so a later hold freezes them. A listing of uploads cleared an ended one only after a day.

**Fix.** A part that cannot replace an earlier one gets another name, and the last to be named counts. A listing clears an ended upload at once if it has entries, which one that is only beginning has not.

**Cost.** The parts from before the hold stay for as long as it does.

**Test.** `TestAHoldKeepsNoPartFromBeingSentAgainNorAnyOnceItIsLifted`.
