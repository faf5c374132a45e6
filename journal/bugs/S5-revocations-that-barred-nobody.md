# S5. `cert revoke` said "revoked", and the client went on writing

R13 is the same bug. The limit of 10,000 revocations, from K34, is mended here too.

## How it showed

After a renewal, a running client kept its older certificate. `cert revoke ada` took the name for a hexadecimal number. A cell that was added later let every revoked certificate in.

## Cause

The command barred one serial number, and checked it against nothing. A new cell began with an empty list, and cells never spoke to each other.

## Fix

- A certificate says when it was issued, and the list has entries that bar a name up to such a time. The known serial numbers are revoked too, for gateways of the last release.
  The authority's folder keeps that time, so that a later certificate is dated after it.
- A name or a serial number must be in `issued/`, and a file must be a client's of this cluster. An administrator cannot revoke itself, since it would be cut off halfway.
- Orders carry the name and the date. A monitor without a leader also heeds the entries of its log that it does not know to be committed.
- The gateways of later cells follow a gateway of the first, and commit what their own log lacks. A cell that was added serves nobody until it has done so once, and `status` says so.
- An entry can say when all that it bars has expired. A list that is half full forgets those.

## Cost

A cell that is added waits for the first one, once. Its layout has `added`, which a warden of the last release refuses, so upgrade before adding a cell.
There is a new protocol between gateways on the clients' port, a field in certificates, two in an order and three in `RevokeRequest`. A revocation takes two or more calls in each cell.
The list may hold 40,000 entries, or about 2 MB. A name or a serial number needs the authority's folder. [SECURITY.md](../../docs/concepts/SECURITY.md#not-covered) has the limits that are left.
A backup has no revocations, and needs none: an import makes a new authority, which accepts no old certificate.

## Test

`TestARevocationBarsTheClient`, `TestARevocationThatWouldBarNobodyOrItsAuthorIsAnError` and `TestARevocationHoldsInACellThatIsAddedLater`, in `test/`.
`monitor.TestNoMonitorThatHoldsTheRevocationOfANameTakesItsAdmission` and `monitor.TestRevocationsOfExpiredCertificatesMakeRoom`.

## Attacked

A second reader ran two cells under the last release, upgraded them, revoked a renewed client by name, and rolled back. Those revoked by either release stayed out, and the others stayed in.
A revocation straight after `up` had added a cell was confirmed and held, six times of six. The tests fail with the names' entries, or the wait of an added cell, taken out.

**Found and mended:** an administrator could undo the revocation of a serial number by giving it again with an expiry in the past, and filling half the list.
The latest expiry now counts (`revocation.TestRevokingAgainWithAnEarlyExpiryUndoesNothing`).

**Open:** a certificate that was dated ahead escapes a command without the authority's folder ([S5a](S5a-a-certificate-dated-ahead.md)). By reading, an administrator can still give an expiry to a serial number that has none.
An administrator can also fill the list with made-up serial numbers, after which nobody can be revoked (S5b, `monitor.TestAnAdministratorWhoFillsTheListCanStillBeRevoked`).

## A share for each administrator (S5b)

| Option | Why not |
|---|---|
| Take a serial number only with its signed certificate | `Client.Revoke` takes a serial number, so programs would break. Made-up names would need a ration all the same. |
| Note the administrator only where it changes in the list | Later cells copy the list out of order, and a recovery merges several. |
| A fixed total, with a reserve | A thief fills two cells at once, and the second then has no room for what it copies from the first. |

So each revocation has a further entry that names its administrator, in a form that the last release keeps and forgets with the rest. A name may have 10,000, and 100 even in a full list.
What is copied from the first cell is never refused. `cert revoke NAME` now sends one revocation and not one for each serial number, so the list holds as many clients as before.

An expiry is now sent before its entry. One that comes for an entry which has none makes that entry last for good.
