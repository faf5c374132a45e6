# The cluster names its store

## The problem

A mount took its store from a flag, and by default used `contents` beside its own `client.toml`. A second user's
configuration lies in another folder, so her mount made a second store. On a real cell, each of two mounts then got
`EIO` for what the other had written. A mistyped `--store` was simply created.

## Where the cluster keeps it

| Considered | Why not |
|---|---|
| In each `client.toml` | Old copies stay in use after a move, and the user can edit hers. |
| In the layout, told by the gateways | Gateways disagree while a new layout spreads, and nothing checks that the contents are there. |
| A new record in the specification | Every variant would have to change, for one string. |
| An attribute of the root | Chosen. It is voted on, and works under every version of the rules. |

The sticky root keeps users from changing its attributes, but only until somebody runs `chmod 777 /`. So gateways refuse
a change to this one name from anybody but an administrator. The check is not in `meta.Call.Decode`, which executors run
too: there it would have changed the rules. The price of an attribute is that a user must be able to read the root.

## The marker

Its name has the cluster's fingerprint and an identity that is new at each `store set`. The fingerprint keeps a
restored cluster, which inherits the attribute, from using the store that the first cluster still collects. The identity
keeps a copy from before a move from passing for the store. It is looked for after each blob is stored, which costs a
`stat` or a `HEAD`, so a share that goes away under a running mount gives an error. A copy of the present store, with its
marker, cannot be told from it.

## Other Unix users

A user who mounts must read and write blobs, so no mode both lets her in and keeps contents from her. A shared group is
the tightest, but `up` cannot make one. It first used 1733, with all subfolders made in advance, so that she could neither list
nor remove others' blobs. A review pointed out that she could then read any file that she could `stat`, even one of mode 0600,
on a cell that nobody had chosen to share. So `up` uses 0700, and her mount refuses to start. A folder of mode 1733 still works
if an administrator sets one. She cannot open that to sync it, so her mount calls `syncfs`. The tests store and fetch as other users, but no mount has been run as one, for want of `fusermount3`.
