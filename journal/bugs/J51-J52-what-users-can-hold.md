# J51, J52: what users can hold (open)

Both were found by reading, and are now shown.

| Row | How it shows | Cause | Test that is expected to fail |
|---|---|---|---|
| J51 | 300 unfinished gRPC requests of one user held 157 MiB. She may have 2,048, which is about 1 GiB. | gRPC shows no message before it holds all of it, so the gateway cannot charge those bytes. | `gateway.TestAUsersUnfinishedGRPCRequestsStayWithinItsQuota` |
| J52 | After six readers have taken their locks on a file, a seventh gets `NO_SPACE`. | Each name has a fixed share, and the shares add up to more than the table. | `TestSixReadersLeaveASeventhALock` |

J51 needs the bytes that a connection has read, and that no call has yet taken, to be charged to its caller. To allow fewer streams would break clients that keep many open.

J52 needs a new voted rule: a name that already has an entry gets another only while it has fewer than an eighth of those that are still free.

Padded certificates (J51) and the cell's other tables (J52) were not tried.
