# M17. Whoever could use the store read every file, and could destroy a retained one

K36 is the same bug.

## How it showed

A member of the store's group listed the blobs, read root's file of mode 0600, and removed the blob of a file under compliance retention.

## Cause

Subfolders took the top folder's mode, so the group could list and change them. A bucket's objects were plain, and a mount needed keys that could list.

## Fix

A locator is now the right to read its blob. It has 80 random bits, and rules 5 show it only to those who may read the file.

- In a folder, the subfolders with blobs cannot be listed. They and all above them are sticky, and belong to the top folder's owner. `store set` and `collect` see to that in an older store too.
- `collect` replaces each living blob that a user owns with a copy that it has checked.
- In a bucket, each blob is encrypted with a key in its locator. A mount needs no right to list or delete, and never asks to replace an object, so a policy can deny all three.

## What cannot be enforced

**M17a stayed open** until [groups were shut out](#m17a-no-more-groups). A file that a process makes belongs to its user, and only root can give it away, so a user who mounts by herself can destroy her own blobs until `collect`.
The digest shows a forgery. Closing that takes a privileged service that stores blobs for users. Root's mount is one, and with it the store needs no group.

A bucket's server alone decides what a key may delete, and no client can learn what keys others hold. Root, the top folder's owner and a bucket's administrator can destroy anything.
Older blobs stay plain, and names that a member listed earlier stay known to her. Under rules 4 a `stat` gives the locator away.

## Cost

A member's save syncs the store's whole file system, since she cannot open a subfolder. `collect` copies each such blob once, and must be run by root or the top folder's owner.
A bucket's new blobs cannot be salvaged without their locators, as after a rollback whose later data is lost. Its server must accept `If-None-Match`, and was tested only as a fake.

## Test

`blob/sharing_test.go`.

## Attacked

On real processes under rules 5, a member with her own certificate sought the locators of root's files of modes 0600 and 0622: by `stat`, `ls`, `touch`, `ln`, `mv`, `status`, `export` and `fsck`,
by listing the store, and by inotify on a subfolder. She found only that of a file which she may read. The reproduction passes. By reading, events have no locators, and `collect` always sees them, since it insists on an administrator.

## M17a: no more groups

A service that stores blobs for users would put a new trusted program in the path of all data. Demanding root for every mount would cost the first steps of the README. Root's mount already serves all users,
so a folder store is now open only to root and its owner. That also removed the permissions that followed the top folder's, and the sync of a whole file system for a member's save.

`collect` used to take over the blobs whose files it found, which missed deep files, saves on their way, and blobs from before an import. The folder now copies every blob that another user owns, once, after it has shut her out.
The copy is no longer compared with the digest: a blob that she has spoilt is spoilt either way, and every read says so.

Closing any folder that is named to `store set` was rejected, since `store set /tmp` would close `/tmp`.
