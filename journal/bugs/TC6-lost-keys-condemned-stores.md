# TC6: lost keys made sound stores condemned

**Found by** independent testing of the operator's tools on 5b613b91.

**How it showed.** With the wardens' keys lost, `recover` called nine sound stores condemned. The `--restore` that it advised let retired keys in again.

**Cause.** Only the key said which incarnation a store belonged to, and a restore lowered the directive to fit the key.

**Fix.** The warden labels each executor's folder with the certificate of its incarnation, and makes a lost or older key anew for that one. A note beside the folder would have been lost with the warden's disk where the folder is a mount point.
An executor cannot forge a later certificate. A restore lowers no directive: `recover install` orders a key above it.

**Cost.** One file in each executor's folder, and one beside the key of a restored executor.

**Test.** `warden.TestAStoreKeepsItsIncarnationWhenItsKeyIsLost`, `recovery.TestADecommissionedStoreIsRestoredInPlace`.

**What remains.** A store that only 0.5.0 has run has no label, and still needs `--restore`, which is now safe.

## Attacked

By reading, and by its first case again, with and without the trigger. Nothing was found.
