# L12, L13 and K16: a seat that withheld replies or timer reports kept its seat

**How it showed.** A liar answered only probes, or reported no timer and broke its link each second. `status` said that three voted.

**Cause.** Only probes were owed, and they were marked. A new link forgave every report.

**Fix.** Replies and reports are [cumulative debts](../duties.md), which no broken link forgives.

**Cost.** Gateways send receipts, and an executor keeps a second of its replies, up to 32 MiB. An honest holder that stays cut off from one gateway is overtaken.

**Test.** `TestALyingVariantIsOvertaken`, `sim.TestALiarsRepliesShowAsADebtAndCostItsSeat` and `duty.TestAMarkIsBelievedOnlyAsFarAsTheSamplesBearItOut`.

**Attacked.** The first reproductions still strike: each liar was overtaken within 2.4 s, for the very duty that it withheld. By reading, `fault.Ruses` has every other dodge that we thought of,
such as answering only when asked again, or raising the mark without reports. A holder that says that its store lags still has 60 s for an audit.
