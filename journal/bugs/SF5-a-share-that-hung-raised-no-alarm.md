# SF5: a share that hung raised no alarm

**Found by** independent testing of the fix of [OPS6](OPS6-a-store-that-took-no-saves-raised-no-alarm.md).

**How it showed.** The server of the store's share was paused. After 100 s the console still had only a notice.

**Cause.** The trial was stuck in its first system call, and one that had not ended counted as unable to tell.

**Fix.** A trial that has lasted 75 s counts as failed.

What remains: a single `status` waits 3 s, which cannot tell a slow store from one that hangs. It gives a notice.

**Cost.** None.

**Test.** `TestATrialThatNeverEndsRaisesAnAlarm`.
