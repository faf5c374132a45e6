# S5a: a certificate that was dated ahead escaped a revocation

## Who found it

A second reading of the fix for [S5](S5-revocations-that-barred-nobody.md).

## How it showed

`cert revoke FILE`, without the authority's folder, spared a certificate of that name which a fast clock had dated an hour ahead.

## Cause

Only its date says whether a certificate is younger than a revocation.

## Fix

A gateway that sees a revoked name's certificate whose date is over a minute ahead of both the cell's time and its own bars it, and commits its serial number. Barring it only until that date would let a running client back in.

## Cost

A certificate that a fast clock issues to such a name afterwards is revoked too.

## What is left

One that no gateway sees until its date is near is still served. It is then just like one that was issued at that date. Telling them apart takes a `cert issue` that asks the cell, or a `cert revoke` that always has the folder.
Both histories give the same certificate, folder and log, so one promise would have to go. Refusing to revoke without the folder would leave a stolen key good while that is out of reach, and barring the name for ever would shut out its later certificates. Neither was built.

## Test

`TestARevocationFromAfarBarsACertificateThatWasDatedAhead`. `TestARevocationFromAfarBarsACertificateThatIsKeptBackUntilItsDate` shows what is left.

## Attacked

A second tester started a gateway with a slow clock. It revoked a good certificate ([RQ1](RQ1-a-slow-gateway-revoked-a-certificate.md)). With sound clocks, no certificate that was issued straight after a revocation was refused.

## The command no longer claims what it cannot know

What is left cannot be mended, but it was reported as a success. There was a third way beside refusing and barring for ever: bar all that can be barred, end the sessions, and then exit 1 with the step that finishes the job.
The same holds with a copy of the folder that did not issue the certificate. A configuration that is a link to the folder's now finds that folder.
`TestARevocationSucceedsOnlyOnceItBarsACertificateThatIsKeptBackUntilItsDate` replaces the test that was expected to fail.
