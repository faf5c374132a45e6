# E7: elections put off the rotation

**Found by** independent testing of the core on 5b613b91.

**How it showed.** With an election in each half period, no executor was ever rotated.

**Cause.** Each leader drew the time of the next rotation afresh.

**Fix.** That time is committed, in wall time. It is drawn again when a rotation is carried out or has lapsed, after a recovery, and if the period has been shortened. The audit of suspects had the same mistake ([J74](J74-an-outvoted-store-waited-for-ever.md)).

**Cost.** One field, which monitors of 0.5.0 pass over. A cell that was stopped beyond that time rotates once it is whole.

**Test.** `control.TestElectionsDoNotPutOffARotation` and `TestAShorterPeriodOfRotationTakesEffectAtOnce`.

## Attacked

Two cells that rotate every 25 s had machines switched off in turn under load, one of them while it was upgraded from 0.5.0. Nothing was lost, and both ended healthy. The rotations were not counted.
