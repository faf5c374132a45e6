# J49: the packaged service confined its executors only in part

## How it showed

An independent reading of 5b613b91 gave it. Under the supplied unit all executors shared the warden's user. So one could take the others' threads (S1a) and see other files' names, and before Linux 6.2 cut their files short.

## Cause

The unit ran as the user `ledgerline`, and only root can give out users and root folders.

## Fix

The unit runs the warden as root, with seven capabilities. Monitors and gateways give up five of them as they start. The unit closes what root may use without any: devices, the kernel's settings and Unix sockets.

Ambient capabilities for the user `ledgerline` were rejected. The launchers of earlier releases change user only as root, so after going back they could not enter their own folders.

## Cost

A compromised monitor or gateway can now read the machine's files, apart from `/home` and `/root`. The design trusts those nodes, and does not trust executors. Going back to an earlier unit needs a `chown`. A warden that is started by hand as another user still has S1a.

## Test

`TestWithTheUnitsRightsEachExecutorHasItsOwnUserAndNoOtherNodeCanMount` in `packaging`.
Under Debian 12's systemd and Linux 6.1, in an emulator, a cell of 0.5.0 was restarted under the new unit and then under the old one. It took a write each time, and kept the earlier ones.

## Attacked

With `setpriv` in the place of systemd, three machines went in turn from a user under 0.5.0 to root with the seven capabilities, and back. In between, a rebuild, a killed warden and a recovery all worked. The data folders were given to root by hand, as systemd does. The sandbox of the unit was not tried.
