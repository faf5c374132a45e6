# RX2: a move beside a dead monitor blocked every change

**Found by** independent testing of the fixes to `deploy`, on 87616ea3.

**How it showed.** One monitor's machine of three stopped without closing its connections, just before another's move was offered. The cell served on, but no `deploy` could replace that machine.

**Cause.** The dead monitor still looked ready, so the leader committed the layout. Without it no succession could follow, so no warden was told ([J62](J62-a-reboot-during-a-move.md)), and no proposal descended from that layout.

**Fix.** The leader proposes a monitor's move only once a majority that stays has taken an entry since the offer. It judges the offer again meanwhile, and drops it after 5 s.

**Cost.** A monitor's move takes one more round.

**Test.** `monitor.TestNoMonitorMovesBesideOneWhoseLossIsNotYetNoticed`.

**What remains.** By the code, a machine that dies between that entry and the layout's has the same effect. To end that, a hidden layout would have to be withdrawn, and a monitor of 0.5.0 does not hide it.
