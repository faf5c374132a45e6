# A mount keeps its source

## The problem

In an emulated Debian 12, with the manual's line in `/etc/fstab`, a service that closed its file a second after SIGTERM got `EIO`, and kept 0 of 1,000 bytes (VP1, VP2). An automount hung (VP3).

- mount(8) notes the options that Linux does not keep under the line's source. Linux listed `ledgerline` or `/dev/loopN`, so libmount matched no note, and systemd took the mount for a local disk.
- Nothing ordered the warden's unit against mounts.
- The server left the automounter's process group before it mounted, and so waited for its own mount.

## The options for the note

| Option | Result |
|---|---|
| Name the order in the manual's line | Existing lines stay unsafe, and `user` stays lost. |
| The helper writes a note under the kernel's source | It is not told of `x-*` options, so those are lost. |
| Have Linux list the line's source | mount(8)'s own note matches, whatever it holds. `mount -a` knows the mount too. |

The last was built. For the type `fuse` any text will do. The type `fuseblk`, which alone hears of `syncfs`, needs a source that leads to a block device.
So one thread makes a mount namespace, binds the loop device over `client.toml` there, and mounts; the mount is then moved to the real namespace. If any of that is refused, the mount is a plain `fuse` one, still under its source.
`fsconfig` would have spared the move, but takes at most 255 bytes of source.

A line without `_netdev`, or a bare `mount -t ledgerline`, has the same fault. The helper cannot note the option itself: by our memory of libmount, mount(8) then keeps that note and drops its own.
So the server waits for mount(8) to end, and has a fake remount add the option. That is for root only, and comes some milliseconds after the command has returned. If the mount has gone by then, the note names no source, and spoilt the next mount's. So the helper first drops a note on a directory on which nothing is mounted.

## The rest

The unit comes before `remote-fs-pre.target`, after which systemd puts every network mount. The cost is a cycle if the warden's own data is on such a mount, for which INSTALL.md gives the way out. Machines that are shut down together cannot be ordered from here.

The server calls `setsid` once it has mounted. After an unmount it used to `statx` its directory, which would have had an automounter mount it again, so that call now has `AT_NO_AUTOMOUNT`.

## The cost

`mount -a` now passes over a mount whose process was killed, as it does for any FUSE file system, while 0.6.0's mounted it again. `mount DIR` still does. A watchdog could unmount the dead one, but writers would then fill the directory beneath, which is worse than `ENOTCONN`.

## Tests

`TestAnArchiveOnARealCell/fstab` asks libmount as systemd does, and `/automount` puts a FUSE file system in autofs's place. A user's line with `user` was mounted and unmounted in a trial. The fixes were not run under systemd or real autofs.
