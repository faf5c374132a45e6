# J97: after an exchange, a file could be given the other's locator

## How it showed

Independent testing on 5b613b91 showed it by gRPC. The file then gave `EIO`.

## Cause

A gateway tied a blob to its file by the version alone, and an exchange gives two files one version.

## Fix

The gateway guards the write by the blob's inode too.

## Cost

None.

## Test

`TestFilesOfOneVersionDoNotTakeEachOthersLocators`.

## Attacked

The change was read, and its script passed with and without the trigger.
