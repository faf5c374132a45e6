# SIZ7: each revocation cost the leader the whole list

**Found by** independent testing of large sizes on 1270936f.

**How it showed.** With 4,000 names revoked, 300 more took 14 s in place of 0.6, and another client's writes waited up to 2.2 s.

**Cause.** The leader built a map of the list to judge each order's issuer, and passed over it again to ration her. Past 20,000 entries every monitor built another for each round that revoked.
Each such round also sent the whole list to every gateway, and in a signed copy of the state to every executor, which wrote it to its disk.

**Fix.** The state has an index that follows the list (`revocation.Index`). A gateway is sent only what follows its last list, unless its link is new, entries have been forgotten, or it is of 0.7.0.
A gateway judges again only the connections that the new entries name, where it used to judge all.
The executors' copy waits for the next certificate. Until then a recovery finds the revocation in the journals, which is all that `cert revoke` ever waited for.

| On three cores of a busy machine, one run each | The first 300 | The 300 after 4,000 | The longest write beside those |
|---|---|---|---|
| The index and the later copy | 1.8 s | 4.9 s | 1,367 ms |
| With brief histories too, but before the change to the gateway's connections | 0.8 s | 0.7 s | 40 ms |

The first row was meant to have brief histories too. A slip had taken every gateway for an old one, and the script passed even so. The test that counts entries caught it.

**What is left.** While revocations go on, the executors still get the whole list with each certificate, which is a few times a second.

**Cost.** Each monitor keeps maps of the list. `History` has a new field, which no gateway of 0.7.0 is sent.

**Test.** `monitor.TestARevocationSendsNobodyTheWholeList`, `gateway.TestARevocationJudgesNoConnectionOfAnotherName`, `revocation.TestARevocationCostsNoPassOverTheList` and `voter.TestRevocationsAreAddedOnlyToTheListThatTheyFollow`.

**A slip in the fix.** Each order indexed anew those that waited for the same round. `TestRevocationsOfExpiredCertificatesMakeRoom`, which gives 10,000 at once, took 143 s in place of 7. That index is now kept too.
