# TO7: `verify` hung with a share at another path

**Found by** independent testing of the operator's tools on 68d39290, on a real NFS mount.

**How it showed.** With `--store` or `LEDGERLINE_STORE` on a share whose server had stopped, `verify` printed nothing and raised no alarm until the server was back.

**Cause.** To file its failure under the right address, it compared that path with the cluster's by `stat`, with no bound.

**Fix.** The comparison has 5 s. A path that does not answer counts as another address.

**Test.** `blob.TestAHungShareIsNotKnownToBeTheClustersStore`.
