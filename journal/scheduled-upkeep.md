# Scheduling verify and collect, and saying when they are overdue

Both commands had to be run by hand, and nothing in `status` showed that they were not.

## Who runs them

The package is on every machine, and a warden holds no administrator's certificate. So the timers are always on, and their services run only where `/etc/ledgerline-upkeep/client.toml` exists. Issuing that certificate is the one step, and it chooses the machine.

- `verify` runs with `--every`, and its hourly timer only starts it if it has stopped. A monthly timer would lose a month to one reboot, and would leave no schedule in the cluster to be late for.
- `collect` never gets `--accept-loss`. A nightly run also opens the store, which is how a clone's `collect` notices this history.
- There is no lease between two runners. Two of each were run at once on a real cell: both `collect`s removed the same 36 of 75 blobs and exited with 0, and both `verify`s read all 39 files.
- The timers are enabled by links in `timers.target.wants`, so all three ways to install behave alike. `deb-systemd-invoke` will not start such a unit, so `postinst` calls `systemctl`.

The units passed `systemd-analyze verify`, and their commands ran with the same capabilities. They have not been run under systemd.

## What is overdue

| For `collect` | |
|---|---|
| Keep the time of the last run in the root | Not built. Each run would write, also in a full cell, and the runs of an older client would not count. |
| The count of lapsed records | It never falls, so `status` cannot use it. Prometheus can, and the alert does. |
| **The age of the oldest expired record** | It needs no state and no clock but the cell's. With a period under three days, records lapse before it shows. |

`verify` goes by its schedule, or else its last run, or else the first cell's lease time, which is how long that has served. Both are notices: an upgraded cell must not turn degraded for a habit that it never had.
A cluster has contents if one of its first 1,000 entries has a locator. The accounts' bytes were tried first, and were wrong: a store's long address, as an attribute of the root, counts in them.
On a real cell whose status was moved ahead, `collect` was overdue after 11 days and not after 9, and `verify` after 38 and not after 36.

A test of the alert over 38 days did not end in ten minutes, since the rules' tests step by 5 s. It passed once with steps of a day, and is not kept.
