# M2. A member of the store's group made root's mount write her file anywhere

## How it showed

She replaced the store's subfolders by symlinks to a folder of root's. Her next save through root's mount appeared there, owned by root.

## Cause

A blob's path was given to the kernel whole, which followed links in its folders. Reading, removing, listing and preparing did the same.

## Fix

Every path beneath the top folder is opened one component at a time, with `O_NOFOLLOW`. `os.Root` would not do: it follows links that stay inside, and needs the right to list each folder.

## Cost

Three more `open` calls for each access to a blob. A store can no longer be spread over disks by symlinks; mount points still work.

## Test

`blob.TestNoLinkBeneathTheTopFolderIsFollowed`.

## Attacked

The test fails without `O_NOFOLLOW`, and the reproduction passes. By reading, every call beneath the top folder goes through `parent`, and a new blob is made with `O_EXCL`, so a hard link does not help either.
