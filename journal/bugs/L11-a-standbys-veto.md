# L11 and K19: one standby's word stopped upgrades and the rotation of keys

**How it showed.** A standby claimed an old checkpoint. A minute later no node had its new program or its new key.

**Cause.** Every turn to restart waited for a whole cell.

**Fix.** [Turns](../turns.md) pause only while two variants lack a copy, and monitors and gateways wait for no executor.

**Cost.** A program that is bad in every variant now reaches the standbys of two, where it reached one.

**Test.** `TestALiarCannotDelayAnUpgrade`, `TestALiarCannotDelayARotationOfKeys` and `warden.TestExecutorsWaitForTwoVariantsAndNeverForOne`.

**Attacked.** The first reproduction still makes its claim, and both the upgrade and the rotation ended. By reading `warden/turn.go`, a liar can pause the executors' turns only while a copy of another variant is away too, or a monitor or a gateway is.
