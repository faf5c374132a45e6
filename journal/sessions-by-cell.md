# A session is lost one cell at a time

## The problem

Twelve clients used two cells, and could not reach the first for longer than their TTL. All twelve lost their whole session, and with it their leases in the healthy cell.
That was by design, and grew likelier with each cell.

## The decision

Each cell session has its own end, and its leases and handles end with it. The next write in that cell opens another. `Session.Lost` is closed once none is left,
so a program that works in one cell sees no change. `LostAnywhere` has the old meaning.

One old promise needed care. The holder of a lock that ends with its session may rely on the cell to refuse its writes from then on. So a lost cell session is not replaced
until each such lock has been released. Other leases never gave that fence, since they can expire in a session that lives.

The mount must serve its other users meanwhile, so it releases a lost lock at once. Its holder's change could then pass the mount's check, and land in the next cell session.
`UnderLocks` closes that gap: it looks at the guarding locks after the cell session has been chosen.

## Rejected by argument

| Option | Why not |
|---|---|
| Close `Lost` at the first loss, and keep the rest alive | A program that then drops the session leaves leases that renew themselves for ever. |
| Never open the session again in that cell | A program that waits for `Lost` before it opens another is refused there for ever. |
| Always open it again at once | A holder's write would succeed after its lock had gone to another. |
| Refuse until every lost lease is released | Programs drop a lost lease without releasing it, and would be stuck for no gain. |
| A session for each cell in the mount | A request at the root may end in any cell, and would miss the fence of that cell's locks. |
