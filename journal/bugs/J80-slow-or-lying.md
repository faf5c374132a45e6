# F2a, F2b, J56, J80, J87, J88: a slow variant looks like a liar that dawdles (open)

**Found** by tests of many users (F2a, F2b), and by reading (the rest). The scripted cell of `control` shows J80, J87 and J88.

Take a load within the rating that every variant but one can do. A liar that is fast enough can send each vote at just the moment at which that one would, and burn as much processor time.
The leader sees the same in both histories, so it does the same in both. It has three choices.

| Choice | The honest history | The liar's |
|---|---|---|
| Lower the load | Three vote, and nobody is ejected. | One liar has the rated load refused, for as long as it likes. |
| Seat another variant | A healthy holder loses its seat (F2a, F2b). | The liar is gone. |
| Neither, as with three variants | Only two vote (J80). | Only two vote, which it can always bring about. |

F2a's and F2b's tests need the first for a minute, at under a quarter of the rated calls. `flow.TestALiarCannotThrottleALoadWithinTheRating` forbids it.
A loan only puts the choice off: with one, F2a's holder lasted 21 s.

| Row | What is left | Test that is expected to fail |
|---|---|---|
| J80 | A variant with three quarters of the needed speed is 7.5 s behind after 30 s. | `control.TestThreeVoteThoughOneOfThreeVariantsCannotDoTheLoad` |
| J56 | Where a second variant shows the overload, the cell takes the first choice, down to a quarter. That is the liar's gain. | `flow.TestALiarCannotSlowAStarvedCell` |
| J87 | A holder that is 2% too slow is overtaken by its equal twice in a minute. A trial long enough to tell would keep a liar for over 5 s. | `control.TestAHolderThatIsBarelyTooSlowIsNotOvertakenByItsEqual` |
| J88 | A liar that stays 0.3 s behind keeps its seat, as a distant honest holder must. | `control.TestALiarThatAlwaysTrailsLosesItsSeat` |

[One brake](../one-brake.md) changed neither J80 nor J56's quarter. Following the slowest of three variants would have mended J80, and let a liar halve such a cell within its rating.
A floor of a third or a half lost an honest holder that the tests of overload protect. J56's cure is to take the liar's seat, and not to move the floor.

The other parts of J87 (a link to one gateway, a slow read) and of J88 (timers, reports, a standby's audits) were not tried again.
