# RT3: an unreadable folder of keys kept a machine down

**Found by** independent testing of the fix of [E6](E6-a-bad-sector.md).

**How it showed.** With a bad sector in the directory `keys/cell-0`, the warden ended at every start with `input/output error`.

**Cause.** It replaced each unreadable key, but such a directory takes no new file.

**Fix.** Before it writes a key, the warden lists that folder. If that fails while the disk takes writes, it renames the folder, as it does a monitor's, and makes a new one. The executors keep their stores, as after any loss of their keys.

**Cost.** The old folder stays. The authority of a cell on one machine, `keys/authority.pem`, has no second copy, so no warden can replace that.

**Test.** `TestMonitorsAndGatewaysReturnFromUnreadableSectors/the_folder_of_the_keys`.
