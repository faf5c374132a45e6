# SI3: a hold kept the parts of an upload

**Found by** independent testing of the S3 front end.

**How it showed.** A vault got a hold during an upload. A part that was sent again was refused, and the completed upload kept its parts after the hold was lifted.

**Cause.** A part's symlinks are members of the vault, so a later hold freezes them. A listing of uploads cleared an ended one only after a day.

**Fix.** No part replaces another. Each has a name of its own, and that with the newest inode counts. A listing clears an ended upload at once if it has entries, which one that is only beginning has not.

**Cost.** The parts from before the hold stay for as long as it does.

**A wrong first fix (UA2).** It went by the notes' versions. Independent testing showed that lifting a hold on an old note stamps it, and so brought it back.

**Test.** `TestAHoldKeepsNoPartFromBeingSentAgainNorAnyOnceItIsLifted`.
