# OPS7: a rotation under an old warden leaves executors valid as servers

**Found by** independent testing of the operator's tools on 1270936f.

**How it showed.** Keys were rotated under a warden of 0.6.0. Even after its restart, `openssl verify -purpose sslserver` accepted the certificate in an executor's file.

**Cause.** The old warden issued it. A new warden gave the executor a sound certificate at each start, but only in memory.

**Fix.** The warden also replaces such a certificate in the file (`warden/remark.go`). The manual now says that the warden's start ends this, and not a rotation.

**What is left.** A warden of 0.6.0 issues such certificates for as long as it runs. An executor that has kept a copy can show it to a client which checks neither host nor URI, until the authority itself is rotated.

**Cost.** One write of each key's file, once.

**Test.** `warden.TestAWardenReplacesACertificateThatMakesAnExecutorValidAsAServer`.
