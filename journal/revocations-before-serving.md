# An admission repeats the revocations before the cell serves

## The problem

`admit --accept-loss` may give up the round that revoked a certificate. The command [repeated the noted revocations](bugs/an-admission-lost-a-revocation.md) once the cell had a leader, one at a time. A revoked client that kept trying was served first.

## The options

| Option | Against |
|---|---|
| Give the gateways the list first | One that is away or restarts lacks it, and serves. |
| The cell serves nobody until the command says that it is done | A command that is killed leaves the cell closed, and needs one more order to open it. |
| The admission carries the list, and the first round holds it | One call and two fields more. |

The last was built. A monitor that takes the word *owes* the entries, on its disk, until its log has them. The monitor that leads need not be one that took the word, so they go with every Raft message and clock reading, which are the ways in which a word counts.
A leader that owes any refuses all requests, tells the gateways of them, and puts them in its next round. A plain `admit` carries them too, since it can lose rounds in ways that no monitor sees (O2b).

The refusal is `NO_MAJORITY`. That for an old list of revocations would have had gateways send again at once, for as long as the leap waits for clocks.
The call is a new one, since another request type for `AdmitAcceptingLoss` would break programs that are built from the API's file.

## What is left

Nodes of 0.6.0 pass the list over, so the command still repeats each revocation afterwards. That also puts them on the seats' disks.
An `admit` without the authority's folder knows of none, and an accepted loss then includes them. Revocations of expired certificates are left out, to keep within a gateway's largest message.

**Test.** `monitor.TestAnAdmissionsRevocationsAreInItsFirstRound`, with the list at either monitor, and with a power cut before the round.
