# RP1: a vault locked a deposit that had found no room

## Who found it

Independent testing of the fix of [H8](H8-a-refused-truncation-of-a-deposit.md).

## How it showed

A depositor synced a header, got `ENOSPC` from `fallocate`, and closed the file. The header was locked, so the deposit could not be repeated.

## Cause

The close saved the part as whole, whatever had made the last change fail.

## Fix

It does so only after `EFBIG`. After any other failure the close repeats that error, and the file stays unlocked.

## Cost

A program that ignores such a failure, and changes nothing more, has its close fail.

## The first fix was too narrow

If the header was not synced, the close still saved it. [One mechanism](TH5-TH6-TH8-a-deposits-mark.md) now covers both.

## Test

`TestADepositThatFindsNoRoomForItsRestStaysUnlocked` and `TestADepositThatIsGivenUpAfterAFailureStaysUnlocked`. Each fails without the fix.

## Attacked

A failed `fallocate` was followed by a write, an `fsync` or a `close`, with one descriptor and with two. One writer held under rules 6 and 7. Two did not ([RU2](TH5-TH6-TH8-a-deposits-mark.md#attacked)). Rules 5 cannot mark a part.
