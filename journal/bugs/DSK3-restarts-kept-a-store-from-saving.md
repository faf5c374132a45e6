# DSK3: restarts kept a store from ever saving

**Found by** independent testing of the disks on 1270936f.

**How it showed.** With a restart every 10 s, the files of all four variants lagged by 99 to 150 s, and each replay was longer than the last.

**Cause.** Each store's timers begin anew when it is opened.

**Fix.** The host flushes a store whose files lack a checkpoint that is a minute old, by the certificates' times, and was applied again at the start. That is at most once in a life, and also during a resync.
A flush after every replay would have delayed each return. A bound on the lag at all times would have made busy stores flush that only just keep to their minute.

**Cost.** Most restarts are followed by one flush, while the executor serves.

**Test.** `checkpoint.TestAStoreThatIsRestartedOftenStillSaves`.
