# R15. Revoking the administrator's certificate disabled `deploy` and the rotation of keys

S29 is the same bug.

## How it showed

After the revocation that OPERATIONS.md advises, `cert progress`, `cert retire` and every `deploy` that moves a node failed, even with another administrator's `--config`.

## Cause

They always used the folder's own `client.toml`.

## Fix

They obey `--config`, if it is for the same cluster, and their error names that way out.

## Cost

None. [K34](K34-keys-that-never-died.md) has since put the first administrator's certificate into `cert list`.

## Test

`TestAnotherAdministratorRotatesAndDeploysOnceTheFirstIsRevoked`, in `test/`.

## Attacked

A second reader saw the reproductions of R15 and S29 pass.
