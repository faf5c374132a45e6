package gateway

import (
	"maps"
	"slices"

	"ledgerline/api"
	"ledgerline/internal/core/intake"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/notice"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// heldTicks is how long a cache lease is remembered after its grant or renewal, at least. It is well over a lease's life.
	heldTicks = node.Second
	// A grant that comes within overtakenTicks of a recall was ordered before it, since the directory is contended for longer.
	overtakenTicks = 5 * node.Tenth

	// The cell bans only a holder that is 200 ms late, so one that is a little quicker could slow a fifth of all writes for ever.
	// A user who takes over promptTicks to release gets no lease here for delayPenalty times the excess. An administrator's
	// name is spared, since it may stand for all the mounts of a site.
	promptTicks         = 3 * node.Tenth / 10
	delayPenalty        = 50
	longestPenaltyTicks = 10 * node.Second
)

// cacheHolders knows which pipelines were granted cache leases, and passes recalls on to them. That is only a
// hint, so all of it may be wrong or lost: a writer then waits for a timer. It belongs to the actor.
type cacheHolders struct {
	recalls     notice.Reader
	byLease     map[uint64]*cacheHolder
	byDirectory map[uint64]map[*cacheHolder]struct{}
	recalledAt  map[uint64]node.Ticks
}

type cacheHolder struct {
	pipeline   *pipeline
	directory  uint64
	until      node.Ticks
	recalled   bool
	recalledAt node.Ticks
}

// cacheUse is what a request does with cache leases.
type cacheUse struct {
	renews bool
	// leases are those that it renews, or else gives up.
	leases []uint64
}

// cacheUseOf returns nil for a request that has nothing to do with cache leases.
func cacheUseOf(r *meta.Request) *cacheUse {
	switch {
	case r.Cached != 0:
		return &cacheUse{leases: []uint64{r.Cached}}
	case r.Op == meta.OpCache:
		return &cacheUse{}
	case r.Op.IsCaching():
		return &cacheUse{renews: r.Op == meta.OpRenewCache, leases: meta.NumbersIn(r.Value)}
	}
	return nil
}

// follow takes note of the reply to such a request.
func (hs *cacheHolders) follow(p *pipeline, use *cacheUse, encoded []byte) {
	var reply meta.Reply
	if intake.CodeOf(encoded) != meta.OK || reply.Decode(string(encoded)) != nil {
		return
	}
	now := p.gateway.Ticks()
	for _, lease := range use.leases {
		switch h := hs.byLease[lease]; {
		case h == nil || h.pipeline.who.account != p.who.account:
		case !use.renews:
			hs.forget(lease, now)
		case !h.recalled:
			h.until = now + heldTicks
		}
	}
	if reply.Cache != nil {
		hs.add(p, reply.Cache.ID, reply.Cache.Directory.Inode)
	}
}

func (hs *cacheHolders) add(p *pipeline, lease, directory uint64) {
	if hs.byLease == nil {
		hs.byLease = map[uint64]*cacheHolder{}
		hs.byDirectory = map[uint64]map[*cacheHolder]struct{}{}
	}
	now := p.gateway.Ticks()
	hs.forget(lease, now) // a retry record gives it again
	if hs.byDirectory[directory] == nil {
		hs.byDirectory[directory] = map[*cacheHolder]struct{}{}
	}
	h := &cacheHolder{pipeline: p, directory: directory, until: now + heldTicks}
	hs.byLease[lease] = h
	hs.byDirectory[directory][h] = struct{}{}
	if at, found := hs.recalledAt[directory]; found && now-at < overtakenTicks {
		hs.tell([]uint64{directory}, now)
	}
}

func (hs *cacheHolders) forget(lease uint64, now node.Ticks) {
	h := hs.byLease[lease]
	if h == nil {
		return
	}
	if who := h.pipeline.who; h.recalled && !who.admin && now > h.recalledAt+promptTicks {
		penalty := min(delayPenalty*(now-h.recalledAt-promptTicks), longestPenaltyTicks)
		who.account.UncachedUntil = max(who.account.UncachedUntil, now+penalty)
	}
	delete(hs.byLease, lease)
	delete(hs.byDirectory[h.directory], h)
	if len(hs.byDirectory[h.directory]) == 0 {
		delete(hs.byDirectory, h.directory)
	}
}

func (hs *cacheHolders) tick(now node.Ticks) {
	if now%heldTicks != 0 {
		return
	}
	maps.DeleteFunc(hs.recalledAt, func(_ uint64, at node.Ticks) bool { return now-at >= overtakenTicks })
	for lease, h := range hs.byLease {
		if h.until <= now {
			hs.forget(lease, now)
		}
	}
}

func (hs *cacheHolders) hear(from *node.Peer, n *wire.Notice, now node.Ticks) {
	believed, _ := hs.recalls.Hear(from, n)
	if !believed {
		return
	}
	if hs.recalledAt == nil {
		hs.recalledAt = map[uint64]node.Ticks{}
	}
	for _, directory := range n.Directories {
		hs.recalledAt[directory] = now
	}
	hs.tell(n.Directories, now)
}

// tell tells each holder once of each lease. So a client is sent no more hints than it was sent grants.
func (hs *cacheHolders) tell(directories []uint64, now node.Ticks) {
	recalled := map[*pipeline][]uint64{}
	for _, directory := range directories {
		for h := range hs.byDirectory[directory] {
			h.recalled = true
			h.recalledAt = now
			recalled[h.pipeline] = append(recalled[h.pipeline], directory)
		}
		delete(hs.byDirectory, directory)
	}
	for p, directories := range recalled {
		for i, directory := range directories {
			directories[i] = meta.InCell(p.numbersCell(), directory)
		}
		p.outbox.expect(1)
		p.outbox.put(api.RecallTag, append(meta.Cached.Reply(), meta.NumberList(slices.Compact(directories)...)...), meta.Cached)
		p.stir()
	}
}
