# B6: a crashing program cost its stores

**Found by** independent testing of backups, recovery and upgrades on 5b613b91.

**How it showed.** A program was cut short as it was installed on a stopped cell. Both stores of its variant were deleted within 45 s.

**Cause.** A warden took the first program that it started for one that had run well.

**Fix.** Each executor's record keeps the program that made its store or last ran well on it, and only that one's crashes count against the data.

**Cost.** A store that crashes a program from its first start there, without being found corrupt, waits for `ledgerline rebuild`, with an alarm.

**Test.** `warden.TestAWardenRemembersWhichProgramRanWellOnAStore`.

## Attacked

By reading, and by its first case again, with and without the trigger. Nothing was found.
