# K33: an executor hid memory in its sockets' buffers

## How it showed

A known issue of 5b613b91. A confined program with a bound of 256 MiB kept 512 MiB in connections that nobody read.

## Cause

No limit of the kernel counts those buffers for a process, and the warden did not look at them.

## Fix

The warden adds what waits in an executor's open sockets to its memory. It reads the list of sockets only when all of the machine's hold enough to matter.
A socket that has been closed belongs to no process, so what it has yet to send is still uncounted. So are the page cache and the disk's bandwidth. Those need a control group for each executor.

## Test

`TestHoardingIsNoticed/socket_buffers` in `internal/daemon/confine`. `TestHoardingInClosedSocketsIsNoticed` shows what is left.

## Attacked

The change was only read, and no fault was seen.

## Closed sockets

Recent kernels go on naming the user of a socket that has been closed. So the warden counts those of an executor that has a user of its own (`TestHoardingInASeparateUsersClosedSocketsIsNoticed`).
A liar could then have had an honest executor killed, by leaving unread what that had sent on link after link. So a link that goes down is reset, which drops its unsent bytes (`link.TestALinkThatGoesDownDropsItsUnsentBytes`).
`TestHoardingInClosedSocketsIsNoticed` now runs under an ordinary user, and still fails.
