# FUL1, FUL8: a slow machine braked the cell, and nothing said so

**Found by** a run of one cell of the full size on separate machines, on 1270936f. LIM4 shows the first on one machine.

**How it showed.** When one seat's machine lost half of its cores, the cell answered a fifth of its load for 12 s. No log line or metric gave the reason.

**Cause.** A holder and a challenger that both lagged counted as a full cell, even on one machine. The cell then fell to a fixed quarter of a pace, and waited for the slower of the two.

**Fix.** [One brake](../one-brake.md). The leader logs the rule and the node, and the gateways show them as `ledgerline_cell_braked`.

**Tests.** `control.TestASeatIsOvertaxedOnlyIfNeitherOneLiarNorOneMachineCanBeTheReason`, `flow.TestTheGateSaysWhichRuleHoldsWorkBack` and `monitor.TestTheViewSaysWhatBrakesTheCell`.
