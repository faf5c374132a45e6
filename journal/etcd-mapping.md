# Driving etcd fairly

`peers/etcd` maps the workloads onto keys and leases. Its README lists what the mapping leaves out. These
notes are from checks that it works, on a shared and very busy machine. They are no comparison.

**Keys.** With whole paths as keys, renaming a directory rewrites all that it holds. With a directory's inode
and a name, each component of a path costs a read. The driver takes the second, and keeps the directories in
its own memory, which favours etcd.

**The first run looked like a bug in the mapping.** Under `leases` etcd did not hold 2,000 operations a second,
and expired 164 leases a second. With its data on tmpfs, and no longer pinned to six busy cores, it held 10,000
and expired 640 to 990. Its source gives a reason: any deletion in its database forces a synced commit before
the next entry is applied (`batchTxBuffered.Unlock`), and every revocation deletes. So:

- The default rates begin at 2,000, and the README asks for `browse` to be run too.
- Sessions are kept from one rate to the next. Closing 40,000 would leave etcd revoking them during the next.
