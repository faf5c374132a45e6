# L6: a seat broke the leader's link to a gateway

**How it showed.** A liar padded its replies to a whole frame. The leader's relay was two bytes longer, so the leader closed its own link, some 70 times in 20 s.

**Cause.** The leader relayed whatever it could receive.

**Fix.** It relays only a seat's signed replies, at a bounded pace, and never more than fits a frame.

**Cost.** A seat whose link to a gateway is cut has only that allowance for its replies.

**Test.** `monitor.TestNoRelayIsTooLargeForTheLinkToAGateway` and `monitor.TestOnlyASeatsSignedRepliesAreRelayedAndOnlySoFast`.

**Attacked.** The first reproduction pads answers to probes, which are gone. The liar was overtaken after 2.3 s, perhaps before it had filled a frame, so that pass proves little. The first test above sends the largest message itself. We did no more than read it.
