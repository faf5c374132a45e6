# J110: one client's heavy requests had others of the same name refused

**Found** by `TestLargeRepliesDisturbNobodyElse`, in one run of six with the cell on one busy core. In the model of a gateway's queue, all 250 light calls beside such a flood were refused.

**Cause.** The steps of heavy requests went before all their name's other calls, and counted as its queue, so the others never had a turn and were shed on arrival.
And a name's heavy requests waited in one line, so another client's were refused behind the flood.

**Fix.** The steps and the other calls take turns by price, and the steps no longer count towards shedding. A connection's heavy requests beyond its first eight wait in a second line, which takes turns with the first.

**Cost.** In a full cell a name's heavy requests get half of its turns, where they got all.

**Test.** `flow.TestAFloodOfFollowUpsLeavesItsNamesOtherCallsTheirTurns` and `intake.TestACallersConnectionsTakeTurnsAtHeavyRequests`. Both fail without the fix.

**Attacked.** A second reader found nothing. The case itself was not tried on real processes.
