package client

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"ledgerline/meta"
)

// A lease costs a write, which is about two reads. These figures keep leases from costing more than they save.
const (
	// A directory gets a lease when it is missed twice within missGap, which must be several reads long even if the cell is slow or far.
	// In a walk, one miss is enough. It keeps it while each renewal saves renewalHits reads.
	missGap     = cacheTTL
	renewalHits = 3
	// maxLeases is half of what one name may have.
	maxLeases = meta.ShareCacheLeases / 2
	// maxInterests bounds what is remembered of the directories that have none.
	maxInterests = 4096

	// cacheTTL is how long a lease is relied on. The rest allows for a clock that runs slow.
	cacheTTL = meta.MaxCacheMillis*time.Millisecond - 10*time.Millisecond
	// Every cacheUpkeepEvery, the leases that have less than renewWithin left are renewed.
	cacheUpkeepEvery = 100 * time.Millisecond
	renewWithin      = 220 * time.Millisecond

	// After a refusal, no lease is asked for on that directory, or in that cell, for so long.
	directoryRest = 250 * time.Millisecond
	cellRest      = 2 * time.Second
)

// interest is when a directory was last missed, and until when it is not worth asking for.
type interest struct{ missedAt, restingUntil time.Duration }

// isWorthALease counts a miss. It needs the lock.
func (c *Cache) isWorthALease(id directoryID, now time.Duration, isWalk bool) bool {
	former, known := c.interests[id]
	if c.closed || !known && len(c.interests) >= maxInterests || now < c.restingUntil[id.cell] {
		return false
	}
	c.interests[id] = interest{now, former.restingUntil}
	if c.upkeep == nil {
		c.upkeep = time.AfterFunc(cacheUpkeepEvery, c.keepUp)
	}
	isBusy := isWalk || known && now-former.missedAt < missGap
	return isBusy && now >= former.restingUntil && len(c.directories) < maxLeases
}

// takeLease asks for one. It needs the lock.
func (c *Cache) takeLease(id directoryID) *cachedDirectory {
	in := c.client.cells()[id.cell]
	d := &cachedDirectory{directoryID: id, cache: c, granted: make(chan struct{}), caller: in.caller.Load(), link: in.presentLink()}
	c.directories[id] = d
	sentAt := leaseClock()
	c.send(id.cell, meta.Request{Op: meta.OpCache, At: id.inode}, func(reply *meta.Reply, err error) {
		defer close(d.granted)
		if err != nil {
			c.drop(d)
			c.rest(id, err)
			return
		}
		d.inVault = reply.Vault.Inode != 0
		if c.adopt(d, reply.Cache, sentAt) {
			d.forgetEntries()
		}
	})
	return d
}

// send calls done with the lock.
func (c *Cache) send(cell int, request meta.Request, done func(*meta.Reply, error)) {
	c.counts.LeaseRequests++
	request.TTL = meta.MaxCacheMillis
	request.As = c.self()
	c.client.cells()[cell].start(nil, &request, func(reply *meta.Reply, err error) {
		c.mu.Lock()
		defer c.mu.Unlock()
		done(reply, err)
	})
}

func (c *Cache) rest(id directoryID, refusal error) {
	if isVoted(refusal) && !errors.Is(refusal, meta.NoSpace) {
		c.interests[id] = interest{restingUntil: leaseClock() + directoryRest}
	} else {
		c.restingUntil[id.cell] = leaseClock() + cellRest
	}
}

// adopt gives a directory its lease or the successor, unless it has been dropped meanwhile. It needs the lock.
func (c *Cache) adopt(d *cachedDirectory, lease *meta.CacheLease, sentAt time.Duration) (adopted bool) {
	d.lease = lease.ID
	if c.directories[d.directoryID] != d {
		c.release([]*cachedDirectory{d})
		return false
	}
	d.attr = ownCopy(&lease.Directory)
	d.until = sentAt + cacheTTL
	return true
}

func (d *cachedDirectory) awaitGrant(ctx context.Context) bool {
	select {
	case <-d.granted:
		return true
	case <-time.After(grantWait):
		return false
	case <-ctx.Done():
		return false
	}
}

// drop forgets directories, and then releases their leases. It needs the lock.
func (c *Cache) drop(directories ...*cachedDirectory) *sync.WaitGroup {
	var leased []*cachedDirectory
	for _, d := range directories {
		if d == nil || c.directories[d.directoryID] != d {
			continue
		}
		delete(c.directories, d.directoryID)
		c.entries -= len(d.entries)
		if d.lease != 0 {
			leased = append(leased, d)
		}
	}
	return c.release(leased)
}

// release may fail, and leaves those leases to their timers.
func (c *Cache) release(directories []*cachedDirectory) *sync.WaitGroup {
	return c.sendLists(meta.OpReleaseCache, directories, func([]*cachedDirectory, []uint64, string) {})
}

// sendLists sends the directories' leases in batches, and passes on each reply's value. It needs the lock.
func (c *Cache) sendLists(op meta.Op, directories []*cachedDirectory, done func(batch []*cachedDirectory, leases []uint64, value string)) *sync.WaitGroup {
	answered := new(sync.WaitGroup)
	byCell := map[int][]*cachedDirectory{}
	for _, d := range directories {
		byCell[d.cell] = append(byCell[d.cell], d)
	}
	for cell, directories := range byCell {
		for batch := range slices.Chunk(directories, meta.CacheBatch) {
			var leases, local []uint64
			for _, d := range batch {
				leases = append(leases, d.lease)
				local = append(local, d.lease&meta.MaxNumber)
			}
			answered.Add(1)
			c.send(cell, meta.Request{Op: op, Value: meta.NumberList(local...)}, func(reply *meta.Reply, err error) {
				defer answered.Done()
				if err == nil {
					done(batch, leases, reply.Value)
				}
			})
		}
	}
	return answered
}

// keepUp renews the leases that pay, and releases those that have run out.
func (c *Cache) keepUp() {
	c.mu.Lock()
	defer c.mu.Unlock()
	now := leaseClock()
	var ended, due []*cachedDirectory
	for _, d := range c.directories {
		switch {
		case d.lease == 0 || d.writing:
		case now >= d.until || d.link != c.client.cells()[d.cell].presentLink():
			ended = append(ended, d)
		case d.until-now < renewWithin && d.hits >= renewalHits:
			d.hits = 0
			due = append(due, d)
		}
	}
	c.drop(ended...)
	c.renew(due, now)
	maps.DeleteFunc(c.interests, func(_ directoryID, i interest) bool { return now >= max(i.missedAt+missGap, i.restingUntil) })
	c.upkeep = nil
	if len(c.directories)+len(c.interests) > 0 {
		c.upkeep = time.AfterFunc(cacheUpkeepEvery, c.keepUp)
	}
}

func (c *Cache) renew(directories []*cachedDirectory, now time.Duration) {
	c.sendLists(meta.OpRenewCache, directories, func(batch []*cachedDirectory, leases []uint64, renewed string) {
		var refused []*cachedDirectory
		for i, d := range batch {
			switch {
			case d.lease != leases[i] || d.writing: // a write has given that lease up
			case i < len(renewed) && renewed[i] == 1:
				d.until = max(d.until, now+cacheTTL)
			default:
				refused = append(refused, d)
			}
		}
		c.drop(refused...)
	})
}

// heedRecall takes a gateway's word that a writer is waiting for some directories.
func (c *Cache) heedRecall(cell int, list string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var recalled []*cachedDirectory
	for _, inode := range meta.NumbersIn(list) {
		id := directoryID{cell, meta.InCell(cell, inode)}
		if d := c.directories[id]; d != nil {
			recalled = append(recalled, d)
			c.interests[id] = interest{restingUntil: leaseClock() + meta.ContendedMillis*time.Millisecond}
		}
	}
	c.drop(recalled...)
}

// takeRecall is for use within report. The cache's lock comes before the cell's, so it hears as a callback.
func (c *cell) takeRecall(list string) {
	if cache := c.client.cache.Load(); cache != nil {
		c.ended = append(c.ended, ending{done: func(*meta.Reply, error) { cache.heedRecall(c.index, list) }, err: meta.Cached})
	}
}

// close releases every lease, so that no writer waits for a client that has left. It does not wait long for that.
func (c *Cache) close() {
	c.mu.Lock()
	c.closed = true
	answered := c.drop(slices.Collect(maps.Values(c.directories))...)
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), 2*grantWait)
	go func() {
		answered.Wait()
		cancel()
	}()
	<-ctx.Done()
}
