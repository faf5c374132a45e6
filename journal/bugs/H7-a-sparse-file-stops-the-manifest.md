# H7: a sparse file stopped `verify --manifest`

## Who found it

Independent testing of the client and the commands on 5b613b91.

## How it showed

It hashed 4 EiB of zeros, and told of no later file.

## Cause

A file without a digest was hashed without any bound.

## Fix

Above 64 GiB such a file is `unchecked`. The hash's state is kept at each MiB, so many smaller ones cost little more than the longest.

## Cost

The manifest lacks such a file, and the command says so and fails.

## Test

`archive.TestAHugeSparseFileDoesNotStopAManifest`.

## Attacked

The change was read, and its script passed with and without the trigger.
