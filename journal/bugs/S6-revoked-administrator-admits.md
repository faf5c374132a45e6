# S6: a revoked administrator could run `ledgerline admit`

## How it showed

After a power cut in which one machine of three stayed off, an administrator who had been revoked before it ran `admit`, and was obeyed.

## Cause

Only gateways checked revocations, and they have the list from a leader. `admit` is for a cell that has none.

## Fix

Every order carries the serial and the expiry of the certificate with which it was given. A monitor refuses it if its own committed state has that serial
revoked, or a later time.

## Cost

Two more fields in an order. A monitor goes by its own log, so one that lacks the revocation, because it lagged or lost its disk, obeyed for its own part until [J53](J53-a-monitor-that-missed-a-revocation.md).

## Test

`TestARevokedAdministratorAdmitsNobody`, and `monitor.TestAnOrderWithAnExpiredCertificateIsRefused`.

## Attacked

By reading only: the check comes before every order, and so also before the `admit` that ends a leader's wait for executors.
