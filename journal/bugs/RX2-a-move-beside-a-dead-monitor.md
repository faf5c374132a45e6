# RX2: a move beside a dead monitor blocked every change

**Found by** independent testing of the fixes to `deploy`, on 87616ea3.

**How it showed.** One monitor's machine of three stopped without closing its connections, just before another's move was offered. The cell served on, but no `deploy` could replace that machine.

**Cause.** The dead monitor still looked ready, so the leader committed the layout. Without it no succession could follow, so no warden was told ([J62](J62-a-reboot-during-a-move.md)), and no proposal descended from that layout.

**Fix.** The leader proposes a monitor's move only once a majority that stays has taken an entry since the offer. It judges the offer again meanwhile, and drops it after 5 s.

**Cost.** A monitor's move takes one more round.

**Test.** `monitor.TestNoMonitorMovesBesideOneWhoseLossIsNotYetNoticed`.

**What remains** (KN31). A machine that dies between that entry and the layout's has the same effect, as `monitor.TestAMachineThatDiesAsAnotherMonitorMovesCanBeReplaced` shows, with the tag `known`. To end that, a hidden layout would have to be withdrawn.
That was not built. It changes the replicated state, so it must wait for a switch of rules, and a leader that has taken the layout for a meeting with the successor cannot undo that.
