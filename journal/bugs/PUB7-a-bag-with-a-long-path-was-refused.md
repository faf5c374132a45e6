# PUB7: a valid bag with a long path was refused

## Who found it

Independent testing against public reports of other systems, on 1270936f.

## How it showed

`put --manifest` gave "file name too long" for a path of over 4,096 bytes, which the copy itself handles.

## Cause

The check of a bag gave whole paths to the system.

## Fix

It lists and opens one name at a time. A symlink at so long a path is still refused.

## Cost

An `open` for each directory on a file's path.

## Test

`TestABagMayHavePathsLongerThanTheSystemTakes`.
