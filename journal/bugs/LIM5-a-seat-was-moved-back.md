# LIM5: a seat was moved back to the slow machine

**Found by** independent testing of the limits on 1270936f.

**How it showed.** About 4 s after a slow machine had lost its seat, a well holder's was given to it. That cost another ejection, and up to 39,000 refusals.

**Cause.** A move that spreads the seats asked only that the challenger be level once, as every fresh one is.

**Fix.** It must keep the pace, and never have been behind of late. None is tried on a machine that is measured slow, or for 30 s after a holder was too slow there. A trial that fails is followed by a rest.

**Cost.** Each such move takes 1.5 s longer. A liar that is slow on purpose keeps two seats on one machine for 30 s.

**Tests.** `control.TestASlowMachinesSeatGoesToASoundOneAtTheFirstTryAndStaysThere`, `TestNoSeatIsSpreadToAMachineWhileItIsMeasuredSlow` and `TestAMoveThatFailsItsTrialIsGivenUpForAWhile`.
