package client

import (
	"context"
	"sync"
	"time"

	"ledgerline/internal/core/access"
	"ledgerline/meta"
)

const (
	// A read may wait for maxFills grants and listings before it simply asks the cell.
	maxFills = 3
	// It waits for a grant no longer than grantWait, since writes can be held up while reads go on. A later grant still counts.
	grantWait = 50 * time.Millisecond
)

// Cache answers reads from memory, and is never stale: each answer is one that the cell could have given during the call,
// except that no attributes from memory show Watched. Any number of goroutines may use it.
//
// It holds a cache lease on each directory that is being read often, which makes every write there wait until the lease has been
// released (spec/SPEC.md §21). That takes a few milliseconds, or up to half a second if this process is paused or dead.
// Whatever it cannot answer goes to the cell.
type Cache struct {
	client *Client

	mu          sync.Mutex
	directories map[directoryID]*cachedDirectory
	// entries counts those of all directories.
	entries int
	// interests has the directories that were lately missed or refused, and restingUntil the cells that refuse leases.
	interests    map[directoryID]interest
	restingUntil map[int]time.Duration
	// upkeep is not nil while there are directories or interests.
	upkeep *time.Timer
	closed bool
	counts CacheCounts
}

// CacheCounts says what a cache has saved, and what that has cost.
type CacheCounts struct {
	// Hits were answered from memory, and Misses by the cell.
	Hits, Misses uint64
	// Fills are the cache's own reads. LeaseRequests took, renewed or released leases.
	Fills, LeaseRequests uint64
}

// Cache returns the client's cache, which costs nothing until it is used.
func (c *Client) Cache() *Cache {
	if c.cache.Load() == nil {
		c.cache.CompareAndSwap(nil, &Cache{
			client:      c,
			directories: map[directoryID]*cachedDirectory{}, interests: map[directoryID]interest{}, restingUntil: map[int]time.Duration{},
		})
	}
	return c.cache.Load()
}

// Counts returns the totals so far.
func (c *Cache) Counts() CacheCounts {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.counts
}

// Stat is Client.Stat.
func (c *Cache) Stat(ctx context.Context, path string) (*meta.Attr, error) {
	return attrOf(c.Do(ctx, &meta.Request{Op: meta.OpStat, Path: path, Flags: meta.Follow}))
}

// Lstat is Client.Lstat.
func (c *Cache) Lstat(ctx context.Context, path string) (*meta.Attr, error) {
	return attrOf(c.Do(ctx, &meta.Request{Op: meta.OpStat, Path: path}))
}

// Do is Client.Do. It can answer Stat and Readlink, and GetXattr and ListXattr of an inode that has no xattrs.
// A file that is named by its number needs its hint. Writes are quicker through Write.
func (c *Cache) Do(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	switch request.Op {
	case meta.OpStat, meta.OpReadlink, meta.OpGetXattr, meta.OpListXattr:
		return c.read(ctx, request)
	}
	return c.client.Do(ctx, request)
}

// Names is Do for a List whose entries need show only their Inode and Type. No lease on a directory covers all else.
func (c *Cache) Names(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	if request.Op != meta.OpList {
		return c.Do(ctx, request)
	}
	return c.read(ctx, request)
}

func (c *Cache) read(ctx context.Context, request *meta.Request) (*meta.Reply, error) {
	// A read under another cell's lock must wait for its former holder's writes, of which no lease knows.
	awaitsOthers := locksIn(ctx) != nil && len(c.client.cells()) > 1
	isPlain := request.Handle == 0 && request.Session == 0 && (request.As == nil || c.client.IsAdmin())
	// The cache heeds no flag from Whole on, and cannot tell whether the cell has the newest rules.
	isNewer := request.Flags >= meta.Whole || request.Unanswered != 0 || request.Needs() > meta.OldestRules
	if awaitsOthers || !isPlain || isNewer || ctx.Err() != nil || request.Check() != nil {
		return c.client.Do(ctx, request)
	}
	for fills := 0; ; fills++ {
		reply, fill := c.consult(request, fills < maxFills)
		switch {
		case reply != nil && reply.Code != meta.OK:
			return nil, reply.Code
		case reply != nil:
			return reply, nil
		case fill == nil:
			return c.client.Do(ctx, request)
		}
		limited, cancel := context.WithTimeout(ctx, cacheTTL)
		filled := fill(limited)
		cancel()
		if !filled {
			fills = maxFills
		}
	}
}

// consult returns the answer from memory; or else a step towards it, if one is allowed and worth taking.
func (c *Cache) consult(request *meta.Request, mayFill bool) (*meta.Reply, func(context.Context) bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.newSearch(request)
	reply := s.answer()
	// A search that is still filling the cache counts too. On a slow cell the first leases of a long way would otherwise end before the last began.
	if reply != nil || s.unread != nil {
		for _, d := range s.used {
			d.hits++
		}
	}
	switch {
	case reply != nil:
		c.counts.Hits++
		return reply, nil
	case mayFill && s.unread != nil:
		c.counts.Fills++
		return nil, c.readInto(s.unread, s.unreadName)
	case mayFill && s.unleased != nil && c.isWorthALease(*s.unleased, s.now, s.isWalk):
		return nil, c.takeLease(*s.unleased).awaitGrant
	}
	c.counts.Misses++
	return nil, nil
}

// readInto returns a function that learns of one name in a leased directory, or with "" of the next page. It needs the lock.
func (c *Cache) readInto(d *cachedDirectory, name string) func(context.Context) bool {
	request := meta.Request{Op: meta.OpStat, At: d.inode, Path: name, As: c.self()}
	isSmall := d.attr.Size <= smallDirectory && access.May(*d.reader(), &d.attr, access.Read)
	if name == "" || isSmall {
		request.Op = meta.OpList
		request.Path = ""
		request.Name = d.listedThrough()
		request.Limit = uint32(min(d.attr.Size, meta.MaxList))
	}
	lease := d.lease
	return func(ctx context.Context) bool {
		reply, err := c.client.cells()[d.cell].do(ctx, nil, &request)
		c.mu.Lock()
		defer c.mu.Unlock()
		switch {
		case c.directories[d.directoryID] != d || d.lease != lease || d.writing:
			return false // a write may have come before the reply, or after it
		case err == nil && request.Op == meta.OpList:
			d.learnPage(request.Name, reply)
		case err == nil:
			d.learn(name, &reply.Attr)
		case err == meta.NotFound && request.Op == meta.OpStat:
			d.learn(name, nil)
		default:
			return false
		}
		return true
	}
}

// self is the As of the cache's own requests. An administrator's cache serves all users, and checks each one's rights itself.
func (c *Cache) self() *meta.User {
	if c.client.IsAdmin() {
		return &meta.User{}
	}
	return nil
}

// reader is the user with whose rights a directory is read.
func (d *cachedDirectory) reader() *meta.User {
	if d.caller.Admin {
		return &meta.User{}
	}
	return &d.caller.User
}
