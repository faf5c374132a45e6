# RL5: `access` and `chdir` ignored the certificate under `--cache`

## Who found it

Independent testing of the fixes to the mount's names, rights and `syncfs`.

## How it showed

On root's mount with a user's certificate, both succeeded for files that the user could never use.

## Cause

The fix of M25d refuses the request for attributes. With a cache, Linux sends none.

## Fix

Linux may not reuse the attributes of a file to which such a certificate has fewer rights than root.

## Cost

`--cache` saves fewer requests on such a mount.

## Test

`TestAccessAndChdirGoByTheCertificateWithACache`.
