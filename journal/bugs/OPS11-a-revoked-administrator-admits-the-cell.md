# OPS11: a revoked administrator's `admit` is taken

**Found by** reading, and shown by independent testing of the operator's tools on 1270936f.

**How it showed.** One machine was off while an administrator was revoked. A second was lost, and the third restored from an earlier snapshot. She ran `admit --accept-loss` herself, and the cell served her again.

**Cause.** No running node knew of the revocation. Only the authority's folder did, and an admission did not need that.

**Fix.** To accept a loss takes the authority's signature over the caller's certificate, which the command makes from the folder. The same folder supplies the revocations that the cell must have before it serves.
Without the signature the gateway passes the order on as a plain admission, which loses nothing. A gateway that lacks the cell's rules cannot pass on an acceptance at all.

No check inside the cell could do, since the disks that are left hold exactly what they held before the revocation.

**Cost.** `admit --accept-loss` needs the authority's folder, as `recover` does. The call `AdmitAcceptingLoss` no longer accepts a loss.

**Test.** `gateway.TestOnlyTheAuthorityLetsAnAdministratorAcceptALoss`.
