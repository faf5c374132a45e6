# E2: a revoked user's writes ran

## Who found it

Independent testing of the core on 5b613b91.

## How it showed

Her gateway was cut off while she was revoked. When the partition healed, her last second of requests was executed.

## Cause

A caller was judged once. The voter and the leader then held her requests, and sent them on after the list had changed.

## Fix

The voter asks again whether a caller is barred each time that it sends a call, also if the connection has closed since. That covers an expiry too.
A submission names the list that it was judged by. The leader sends back one that names another, and all that waits when a revocation is committed. The voter then sends the others' calls again, so they see no error.

## What was rejected

Refusing stale bundles as `NO_MAJORITY` is simpler, but every revocation would fail bystanders' requests.

## Cost

A revocation delays the requests in flight by a round trip. It takes both a new leader and a new gateway: an old gateway is not checked, and answers what is sent back with `NO_MAJORITY`.

## Test

`voter.TestCallsThatWaitThroughARevocationAreJudgedAgain`, `monitor.TestABundleThatWasJudgedByAnOldListIsSentBack` and `TestABundleThatWaitsThroughARevocationIsSentBack`.

## Attacked

A second tester revoked and issued one name again and again, beside two writers, through rolling upgrades from 0.4.0 and 0.5.0. No writer saw an error, and no write was lost.
