# RV2 and RV3: a removed executor in a dissent

**Found by** independent testing of the fix of [Z2](Z2-a-dissent-was-never-asked-again.md).

**How it showed.** A dissent was unresolved, and `deploy --apply` removed a standby. If that had agreed with the seats, the alarm ended and the only sound store was deleted (RV2). If it was the dissenter, no order could end the alarm (RV3).

**Cause.** A removed executor's variant is "". That counted as a third variant, and made every order for it invalid.

**Fix.** It counts as no variant, on either side of a dissent. `rebuild --distrust` is taken while it has an unresolved one.

**Cost.** Its word is lost, so another copy must replay.

**Test.** `control.TestARemovedReplayerIsNoFurtherVariant` and `TestAnOrderEndsTheDissentOfARemovedExecutor`.
