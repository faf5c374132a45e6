# SH2: a gateway that was not served kept lease time running

**Found by** independent testing of the fix of OPS2.

**How it showed.** The machine of a cell's only gateway came back with the programs of 0.7.0, and every session that was being kept alive ran out. None did if the machine stayed off.

**Cause.** The leader orders nothing for a gateway that lacks the rules, but its echoes still counted as a way into the cell.

**Fix.** The monitors count such a gateway as silent.

**Cost.** None.

**Test.** `monitor.TestLeaseTimeStandsStillWhileTheOnlyGatewayLacksTheRules`.
