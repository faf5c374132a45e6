# Mounting from `/etc/fstab`, and read-only

A mount could only run in the foreground, and always allowed changes. Nothing here was timed, and only the chosen options were built.

| Question | Chosen | Not chosen |
|---|---|---|
| How does `mount` reach the program? | The name `mount.ledgerline`. | The type `fuse.ledgerline`. Its helper runs `ledgerline SOURCE DIR`, which cannot be told from a mistyped command. |
| How does it go to the background? | It starts itself again, and reads one report from a pipe. A server whose report nobody reads unmounts. | Reading the output of `ledgerline mount`. That server's next line of log would meet a closed pipe. |
| What does a second `mount -a` do? | Nothing, if a server runs for that configuration and directory. | Leaving it to `mount`. It compares sources, and root's mount has a loop device as its source, so it would mount again on top. |
| Who refuses changes? | Linux, by the mount's flag. That covers `access`, mappings and every future request. | A check in each request of the mount. It adds no safety, since the certificate can write by any other client. |

The first draft started the server in `/`, where a relative `log=` or `store=` meant another file. It now goes there once it has mounted.

The tests run the real `mount` as root. Logging to syslog, a start by systemd and a `user` line mounted by an ordinary user have not been run.
