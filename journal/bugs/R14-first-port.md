# R14: after a change of `first_port`, executors could not reach nodes that moved

## How it showed

The next drain put nodes on ports that the running executors' confinement bars, and never ended.

## Cause

An executor may connect only to the ports that were foreseen when it started, and `deploy` accepted a change that reached no running executor.

## Fix

`deploy` refuses to change the `first_port` of a running cluster, and names the value to put back. To restart the executors instead would not be enough:
`deploy` cannot see which layout a warden has, so a move could still overtake the restarts.

## Cost

The setting is fixed at the first `deploy`. A change never moved any existing node's port.

## Test

`cluster.TestNoNodeMovesToAPortThatExecutorsMayNotReach`.

## Attacked

The test fails without the fix, and the first reproduction holds. By reading, `deploy` places every running cluster through the function that refuses.
A cluster whose `first_port` was changed under the last release keeps the new value, and its executors are mended by the restarts of the upgrade.
