# A `put --receipt` that failed had saved a receipt

**Found by** independent testing of the connectors on fdd81a9d.

**How it showed.** A file was overwritten while `put` waited for it to settle. `put` failed, but a receipt for contents that were never locked had replaced the earlier one.

**Cause.** The receipt that was taken before the wait was already renamed into place.

**Fix.** That one is discarded if another is to follow.

**Test.** `test.TestAPutThatIsInterruptedWhileItAwaitsTheLocksSavesNoReceipt`.
