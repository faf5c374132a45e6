# P1 and K1: one user's burst of renames stopped the cell

**How it showed.** 1,024 renames through 40 symlinks of 818 steps left everybody without an answer for as long as was watched, through restarts, with dozens of ejections.

**Cause.** The rules did not bound a request's work, and admission charged such a rename 3. Seats that were silent in the slow round were ejected, and each successor replayed it.

**Fix.** [Rules 4](../specification-2.md) bound a request's steps, symlinks and events, and close a round by weight. A request that needs more is sent again as heavy, and a name has two of those in flight at a gateway.
A late holder loses its seat only to a challenger that has [overtaken](../overtaking.md) it, and that starts after the slow round.

**Cost.** The rules and the stores' formats changed, so an old cell comes over by export and import. A path follows 16 symlinks and 256 steps at most. A heavy request takes two rounds.

**Test.** The attacks `symlink-renames`, `deep-paths` and `deep-events` in `TestOneHostileUserExhaustsNothingAndEjectsNobody`; `spec/cases/05-paths.txt`; `gateway.TestANameHasFewHeavyRequestsInFlight`.
Both first reproductions sent their whole burst, and passed with no ejection.
