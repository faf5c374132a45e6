# SC11: A revoked access key worked again after a restore

**Found** by independent testing of the operator's tools on fdd81a9d. `cert issue --s3` by a restored cluster kept the leaked key in the user's folder.

**Cause.** It went by the revocations that the authority's folder had noted, and an import's has none.

**Fix.** A key is kept only if an authority of this cluster signed the folder's last certificate. A revocation that was made without the authority's folder is still unknown to it.

**Cost.** After a restore every user of S3 gets a new key.

**Test.** `TestAnAccessKeyIsKeptOnlyByTheClusterThatKnowsItsRevocations` in internal/tools/deploy.
