# J60: any local user could profile a node

## Who found it

An independent reading of 5b613b91.

## How it showed

Another user's request for `/debug/pprof/heap?gc=1` was served by every node. Each forces a collection, and a trace slows a node for as long as its caller likes.

## Cause

The port for metrics asked nobody who they were.

## Fix

All under `/debug/` is served only to root and the node's own user, by the owner of the caller's socket.

## Cost

A profiler must run as one of those, on that machine.

## What is left

The rest of the row is as the manual says, and breaks no promise. Metrics and the console are for Prometheus and a browser, and show no file's name. Nothing on disk is encrypted, and folders are private to their owners.
Without `--sha256`, any sound backup is imported, since a new cluster has no key to check it by. Signing packages takes a publisher's key.

## Test

`TestOnlyANodesOwnerMayProfileIt`.

## Attacked

A second tester read the change, with the executors' confinement, and found nothing.
