# RQ1: a gateway with a slow clock revoked a good certificate

## Who found it

Independent testing of the fix for [S5a](S5a-a-certificate-dated-ahead.md).

## How it showed

A name was revoked and issued again. A gateway whose clock was five minutes slow started, and met her before it heard a leader. Her new certificate was barred for good.

## Cause

The cell's time was meant to be the second witness. But a gateway knows none when it starts, and an old one after a pause or an outage.

## Fix

The gateway still bars the certificate on sight. It commits that only after it has seen the cell's time run for two seconds, and lifts the bar if that time bears the date out.

## Cost

Other gateways hear of it two seconds later. A slow gateway still errs if the cell's running time is behind too, as while a step is withheld.

## Test

`gateway.TestOnlyTheCellsPresentTimeRevokesACertificateForItsDate`.
