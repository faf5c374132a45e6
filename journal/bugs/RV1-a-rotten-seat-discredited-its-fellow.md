# RV1: a rotten seat discredited its sound fellow

**Found by** independent testing of the fix of [Z2](Z2-a-dissent-was-never-asked-again.md), which brought it.

**How it showed.** A damaged seat and a liar certified a false write, and a standby of the damaged seat's variant contradicted them. When the audit later found that seat wrong, the alarm ended and the standby's old store, the only sound one, was deleted.

**Cause.** A dissent ended once the liar or the rotten copy had to be of the dissenter's variant. That refutes an outvoted seat, whose witnesses are of other variants. A replayer's witness can be of its own, and be that rotten copy.

**Fix.** What speaks against a copy that agreed with the seats does not count against that dissent.

**Cost.** If a liar's standby gives a false replay that nobody can judge, later lies by the seat that it contradicted do not end the alarm. That is one more case of Z2a.

**Test.** `control.TestARottenSeatDoesNotDiscreditTheFellowThatContradictedIt`.
