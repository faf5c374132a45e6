# J48: trusted code can make the service lie

## Who found it

An independent reading of 5b613b91.

## Why it is no bug

The design outvotes one compromised executor, and trusts the voter and the monitor. The row says no more than that.
The host and the decoder are shared, and so are counted as trusted too. [SECURITY.md](../../docs/concepts/SECURITY.md#what-is-trusted) says so, and what a lying gateway or monitor can do.

## Test

`deptest.TestImportGraph` and `deptest.TestVariantsShareNoModule` keep the variants from sharing more.
