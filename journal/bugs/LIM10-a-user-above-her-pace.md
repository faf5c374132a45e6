# LIM10: a user above her pace got unknown outcomes

**Found by** independent testing of the limits on 1270936f.

**How it showed.** With no fault, 6 to 53% of the creates of a user at twice her pace ended as `OUTCOME_UNKNOWN`.

**Cause.** Her client's trial read waited in her own queue, so any idle gateway won the race. Each move repeated her waiting writes there, which left their first attempts in doubt for good.

**Fix.** Both steps are mended, in the client, so it works with the gateways of 0.7.0 too.

- For 2 s after any gateway has said that she is over her pace, the client leaves no gateway that still speaks and is in touch with its cell.
- A write remembers the one link on which it has left an attempt. A late refusal from that link settles the doubt. No write is repeated again while that answer is owed, unless the link is lost.

To let the trial pass the user's queue was rejected: it would still wait for her credit, and so still lose to an idle gateway.

**Cost.** A user who is over her pace stays with a gateway that is slow but answers.

**Tests.** `client.TestALateRefusalSettlesAWriteThatWasRepeated` and `TestAUserOverHerPaceStaysWithHerGatewayUntilItFails`.

## She got only half of her pace

**Found by** the same script, which could not decide: at 3,000 creates a second she got 4,600 done in 12 s, where her pace allows 8,000.

**Cause.** Her client still raced its links, though no result could move her. The gateways that hear of a user divide her pace equally, so a few trial reads took up to two thirds of it.

**Fix.** A client that waits for its user's pace begins no race. She now gets 7,000 to 8,100 done, at 1,500 to 5,000 a second.

**What remains.** A user whose programs really use two gateways has half of her pace at each, however unevenly they send.

**Test.** `client.TestAUserOverHerPaceSendsNothingToOtherGateways`.
