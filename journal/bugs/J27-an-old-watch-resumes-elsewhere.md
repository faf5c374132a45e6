# J27: the `watch` of 0.4.0 resumed in another directory

## Who found it

A reading of the journal, and then a script on 5b613b91.

## How it showed

With a cursor of rules 5 it printed the changes of a directory that had taken the path.

## Cause

It turns the path into a number itself, so the gateway saw no path.

## Fix

After the switch, a connection that speaks `ledgerline/1` may use a cursor of rules 5 only for the feed that it was last reading before it.

## Cost

An old client that reconnects, or reads several feeds, gets `CURSOR_EXPIRED` for such a cursor. A new one resumes from it by inode.

## Test

`gateway.TestAnOldClientGoesOnAtTheSwitchButCannotResume`.

## Attacked

The change was read, and its script passed with and without the trigger.
