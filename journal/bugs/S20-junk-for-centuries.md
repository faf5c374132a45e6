# S20: any user could make junk that nobody could remove until 2262

**How it showed.** A user gave her own file compliance retention until 2262, and an administrator's `rm --override` was answered `RETAINED`.

**Cause.** An owner could set any term.

**Fix.** In [rules 4](../specification-2.md) only an operator may set a term, or a default period, beyond the cell's longest term (§11). That is 366 days unless an operator changes it. A volume can have a quota.

**Cost.** The change of rules, as for [P1](P1-one-burst.md). A longer retention needs an operator or a vault. A user's junk can still stay for the longest term.

**Test.** `gateway.TestAUserCannotRetainAFileForCenturies`; `spec/cases/11-vault.txt`. The first reproduction passes, since its `Retain` is refused.
