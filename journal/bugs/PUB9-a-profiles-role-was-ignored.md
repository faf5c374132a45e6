# PUB9: a profile's role was ignored

## Who found it

Independent testing against public reports of other systems, on 1270936f.

## How it showed

A profile with a `role_arn` and keys of its own signed with those keys. The manual says that it is refused.

## Cause

The role was looked at last.

## Fix

It is looked at first, also before a `credential_process` and single sign-on.

## Cost

Such a profile, which used to work with the wrong rights, now fails.

## Test

`TestWhereKeysComeFrom`.
