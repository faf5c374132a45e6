# C17: one user's junk keepalives starved the others in a small cell

**How it showed.** In a cell rated for 12,000, a user kept 16,000 keepalives for no session outstanding at each gateway. Nearly all of another user's reads were refused.

**Cause.** Every keepalive was urgent, and a user's quota did not follow the rating.

**Fix.** A user's [pace](../hostile-users.md) at the gateway follows the rating, and counts keepalives, whatever session they name. A flood of them makes the name present at the other gateways.

**Cost.** A user beside others gets a quarter of the rated load in weight, renewals included.

**Test.** `gateway.TestOnlyAUserInCompanyIsPaced` ("its keepalives"); the attack `keepalives`. The first reproduction passed.
