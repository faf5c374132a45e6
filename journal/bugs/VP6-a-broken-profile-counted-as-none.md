# VP6: a broken profile counted as none

## Who found it

A review of 75836594 against public reports of similar systems.

## How it showed

With a `credential_process` that was missing or quoted, requests went unsigned, or a role was used in silence. A helper with no argument was refused, and one with no expiry ran for every request.

## Cause

Any `fs.ErrNotExist` from the S3 library passed for "no profile", and the library splits the line at spaces.

## Fix

`blob/profile.go` reads the two files, and decides from them alone whether there is a profile. It runs the helper itself, and leaves the library only single sign-on.

Amazon's own library would do all this and assume roles too, but it is a second large dependency, and asks the metadata service unless it is told not to. `sh -c` needs no dependency, but would give `&` and `;` in an argument a meaning that they did not have. So the line is split by `shlex`.

Keys that stand in a file are still read again for each request. The library did that by accident, and a mount relies on it to take up new keys.

## Test

`blob.TestWhereKeysComeFrom` and `blob.TestAHelperRunsAgainOnlyWhenItsKeysExpire`.
