# RD6: unchecked rounds were left off the list

**Found by** independent testing of the fixes to recovery.

**How it showed.** A seat of three stayed down. `status` listed the rounds until its ejection and those after the next checkpoint, but not the seven between.

**Cause.** A dissent that ended before its last checkpoint was cut went on record only as far as the present round.

**Fix.** The leader completes the span once that checkpoint is cut.

**Cost.** None.

**Test.** `control.TestNoRoundWithoutAThirdSeatIsLeftOffTheRecord`.
