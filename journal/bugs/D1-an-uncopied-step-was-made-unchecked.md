# D1: a step that was never copied was made later, with no check

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** A plain `deploy` drained one machine, and nothing was copied. After another machine was lost, `--apply` first moved the drained one's working monitor. One of three was left, and the cell needed `recover`.

**Cause.** `deploy` took any layout in its folder that followed the committed one for the cluster's, and delivered it. The leader committed whatever was signed and followed.

**Fix.** Every run, plain or dry too, plans from the committed layouts (`deploy/inforce.go`). It withdraws a step by a child of the committed layout that moves nothing, so a copy of the step on some machine can never follow. Without a leader nobody knows whether the step was taken, and `--apply` waits.
The leader also judges each layout as it would commit it (`layout.CheckSurvives`). It asks only that the cell can go on serving. With `deploy`'s stricter rule, one standby that is down would hold up a corrected host.

**Cost.** A plain or dry run always asks the wardens, which takes 1.5 s if one drops packets. A plain run waits 3 s for an earlier step. `--watch` withdraws a plain run's step that was not copied at once.

**Test.** `test.TestApplyWithdrawsAStepThatWasNeverCopied`, `monitor.TestACellRefusesALayoutThatItWouldNotSurvive`, `layout.TestWhatACellSurvives`.

**What remains.** A cell that has committed no layout, as under wardens of 0.4.0, goes by its folders.

**Attacked.** An uncopied drain, removal and new host were each withdrawn, the drain after a `recover`. An uncopied cell was not ([RX1](RX1-an-uncopied-cell-was-added.md)). The leader's check passed a monitor whose machine had just died ([RX2](RX2-a-move-beside-a-dead-monitor.md)).
