# LIM8, FUL4: executors that were paused alike ejected each other

**Found by** a review of the design, and independent testing of the limits on 1270936f.

**How it showed.** With each executor paused for 0.9 s in every 6.3, eight or nine were ejected in a minute.

**Cause.** A holder's lapses added up over a long time, and its challenger had to be good for only 1.5 s. A standby's pauses were on no record.

**Fix.** The census keeps each executor's recent silences, in a seat or not. A holder's lapses are excused up to three times those of the median executor of the other variants. One unbroken lapse of 2 s has no excuse.
To open a store counts as a silence, so this also replaces the rule for holders that reopen, with its four constants.

| In the scripted cell, three runs of ten minutes | Ejections before | Now |
|---|---|---|
| 0.9 s in 6.3, at random | 58 to 65 | 0 |
| 0.7 s in 3 | 140 to 148 | 0 |
| 0.8 s in 10 | 10 to 15 | 0 to 1 |
| 1.2 s in 30 | 3 to 5 | 0 to 1 |
| 1.2 s in 10 | 9 to 17 | 1 to 4 |

Those gaps were exponential, so two pauses can follow so closely that they are one of 2 s. That is the likely cause of what is left. With gaps of at least a quarter of their mean there was no ejection.

To compare with the challenger alone was rejected on paper: with pauses at random, the difference of two records soon passes any bound that a liar may be given.

**Cost.** While most executors stall, a liar that lapses in fits keeps its seat longer: under 12 s beside the pauses above. One that stays behind is overtaken as before.
The excuse at first outlasted the stalls, which was [TS6](TS6-past-pauses-sheltered-a-liar.md).

**Tests.** `control.TestExecutorsThatArePausedAlikeEjectNobody`, `TestTheOthersPausesAreNoLastingShelter` and `TestALiarsOwnPausesAreNoExcuse`.
