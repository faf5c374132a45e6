# CLI7: a user's bytes ended up setuid root

## Who found it

Independent testing of the clients and connectors on 1270936f.

## How it showed

Root made a file 4755 on another machine while a user had it open. She wrote, and root wrote or touched it on her machine before she closed it. The file kept the bit.

## Cause

Her kernel had the old mode, and cleared nothing. The draft was saved in its last author's name, and the cell spares root.

## Fix

A draft remembers that somebody other than root has written it, also through root's descriptor, until a `chmod` follows on that mount. Its save clears the bits, and `stat` shows them cleared meanwhile, so that `chmod o-w` does not put them back.

## Cost

A bit that another machine sets between her write and its save is cleared too, as it always was when she saved.

## Test

`TestAUsersWriteClearsSetuidWhoeverSavesIt` in `internal/front/mount`.
