# SC13: A gateway of 0.7.0 denied large PUTs

**Found** by independent testing of the operator's tools on fdd81a9d. Under rules 8 a small PUT worked, and one of 9 MiB was `AccessDenied`.

**Cause.** The old gateway takes no root of piece hashes from a front end.

**Fix.** S3 needs rules 9, and says so with 503 until then.

**Cost.** S3 is not served during an upgrade. Each key asks each cell once.

**Test.** `TestOlderRulesAreRefused` in internal/front/s3.
