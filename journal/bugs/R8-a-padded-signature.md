# R8. A liar's folder put unproven bytes in the recovered log

## How it showed

A liar padded a true certificate's signature to 32 MiB. `recover` copied it into the new log, and every executor that was sent it lost its link.

## Cause

What proves a certificate covers all of it but the signature, and the first folder's copy was taken.

## Fix

A certificate enters the log with a signature that verifies, from whichever folder has one, or else with none.

## Cost

One more check of a signature for each certificate.

## Test

`TestOnlyTrueSignaturesEnterTheNewLog` fails without the fix.

## Attacked

Its test fails without the fix. By reading, padding in unknown fields changes the claim, and so is not proven, and the new log takes no signature of a round.
