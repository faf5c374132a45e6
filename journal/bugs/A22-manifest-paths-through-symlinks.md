# A22: a manifest's paths were ignored if they passed a symlink

## Who found it

Independent testing of the client and the commands on 5b613b91.

## How it showed

A right manifest "listed nothing", and a listed file that was missing went unnoticed.

## Cause

The tree's symlinks were resolved, and not those of the lines.

## Fix

Each line's folder is resolved, for as far as it exists. Neither it, nor the tree's path, nor the manifest's is cleaned as text before that.

## Cost

A look-up for each folder that the lines name.

## Test

`archive.TestAManifestsPathsMayPassSymlinks`.

## Attacked

The change was read, and its script passed with and without the trigger.
