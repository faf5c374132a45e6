# LIM4, FUL2: a slow holder's challenger came from a slow machine

**Found by** independent testing of the limits on 1270936f, and by the run of one full cell.

**How it showed.** With one slow machine of three, 22,000 to 55,000 requests within the rating were refused in 15 s, and three votes were missing for up to 12 s. The seat often went to a standby on the same machine.

**Cause.** Seating preferred a machine with no other seat, which was the holder's own. Holder and challenger then both lagged, which passed for a full cell. Nothing measured a machine before two ejections there.

**Fix.** A machine on which every holder lags comes after the others, and one whose warden is late comes last ([the design](../seats-on-slow-machines.md)). That alone ended the refusals. [The brake](../one-brake.md) also counts two laggards on one machine as one.

**Tests.** `control.TestASlowMachinesSeatGoesToASoundOneAtTheFirstTryAndStaysThere`, `TestASuccessorComesFromTheMachineWithTheBestPace` and `TestTwoSeatsOnASlowMachineDoNotHoldUpTheCell`.

**What remains** is LIM4a. While two seats are slow, the cell goes at their pace until one has moved.
