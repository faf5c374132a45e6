# A cache showed a vault's period as ended

## How it showed

A file was put into a vault with a period of 15 s, and the cell was down for 6 s. After the first end had passed, `Client.Stat` showed the later end, and `Cache.Stat` went on showing the first. Without the outage they agreed.
The same run showed that `Cache.Do` gave a locator to a `Stat` with `NoLocator`.

## Cause

Under rules 8 a settled file's `until` changes when its first end passes, with no write that would recall a lease. §21 of the specification says so, but the client still took every vault file that shows a retention as covered.
The cache also answered without looking at the flags that rules 8 added.

## Fix

A vault file's attributes come from memory only while its end is over a minute away by the client's clock. A request that needs rules 8 goes to the cell.

A lease brings no wall time, and attributes do not show whether a file is fixed, so the client's clock is all there is. If that is slow, the cache shows a first end that is still ahead by the same clock, and so never one that seems to have passed.
Caching the files whose end has passed was considered too. A fast clock would then keep a first end for good, so those are now always read from the cell. What that costs was not measured.

The caches of 0.6.0's clients keep the fault. Only a Go program sees it, since the mount shows no retention, and the cell refuses the removal in any case.

## Test

`client.TestACacheShowsNoEndOfAPeriodThatTheCellHasLeft` and `client.TestACacheShowsNoLocatorThatIsNotWanted`.
