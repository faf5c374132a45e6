# J51, J52: what users can hold (J51 is open)

Both were found by reading, and are now shown.

| Row | How it shows | Cause | Test |
|---|---|---|---|
| J51 | 300 unfinished gRPC requests of one user held 157 MiB. She may have 2,048, which is about 1 GiB. | gRPC shows no message before it holds all of it, so the gateway cannot charge those bytes. | `gateway.TestAUsersUnfinishedGRPCRequestsStayWithinItsQuota` |
| J52 | After six readers have taken their locks on a file, a seventh gets `NO_SPACE`. | Each name has a fixed share, and the shares add up to more than the table. | `TestSixReadersLeaveASeventhALock` |

J51 needs the bytes that a connection has read, and that no call has yet taken, to be charged to its caller. To allow fewer streams would break clients that keep many open.

J52 is fixed by rules 7: once a file has 512 locks, a reader whose name has four gets no more. To fill the readers' 768 now takes 68 names. The cost is that an honest reader's fifth lock on such a file is refused. Administrators are exempt, as before.
A share of those that are still free was considered. An eighth would cut a lone reader from the documented 128 to 86, and a fifth, which keeps that, lets about 30 names fill the table.

Padded certificates (J51) and the cell's other tables (J52) were not tried.
