package gateway

import (
	"slices"

	"ledgerline/api"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/notice"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// heldTicks is how long a cache lease is remembered after its grant or renewal, at least. It is well over a lease's life.
const heldTicks = node.Second

// cacheHolders knows which pipelines were granted cache leases, and passes recalls on to them. That is only a
// hint, so all of it may be wrong or lost: a writer then waits for a timer. It belongs to the actor.
type cacheHolders struct {
	recalls     notice.Reader
	byLease     map[uint64]*cacheHolder
	byDirectory map[uint64]map[*cacheHolder]struct{}
}

type cacheHolder struct {
	pipeline  *pipeline
	directory uint64
	until     node.Ticks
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
	if codeOf(encoded) != meta.OK || reply.Decode(string(encoded)) != nil {
		return
	}
	until := p.gateway.ticks + heldTicks
	for _, lease := range use.leases {
		switch h := hs.byLease[lease]; {
		case h == nil || h.pipeline != p:
		case use.renews:
			h.until = until
		default:
			hs.forget(lease)
		}
	}
	if reply.Cache != nil {
		hs.add(reply.Cache.ID, &cacheHolder{p, reply.Cache.Directory.Inode, until})
	}
}

func (hs *cacheHolders) add(lease uint64, h *cacheHolder) {
	if hs.byLease == nil {
		hs.byLease = map[uint64]*cacheHolder{}
		hs.byDirectory = map[uint64]map[*cacheHolder]struct{}{}
	}
	hs.forget(lease) // a retry record gives it again
	if hs.byDirectory[h.directory] == nil {
		hs.byDirectory[h.directory] = map[*cacheHolder]struct{}{}
	}
	hs.byLease[lease] = h
	hs.byDirectory[h.directory][h] = struct{}{}
}

func (hs *cacheHolders) forget(lease uint64) {
	h := hs.byLease[lease]
	if h == nil {
		return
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
	for lease, h := range hs.byLease {
		if h.until <= now {
			hs.forget(lease)
		}
	}
}

// hear tells each holder once of each lease. So a client is sent no more hints than it was sent grants.
func (hs *cacheHolders) hear(from *node.Peer, n *wire.Notice) {
	believed, _ := hs.recalls.Hear(from, n)
	if !believed {
		return
	}
	recalled := map[*pipeline][]uint64{}
	for _, directory := range n.Directories {
		for h := range hs.byDirectory[directory] {
			recalled[h.pipeline] = append(recalled[h.pipeline], directory)
		}
		delete(hs.byDirectory, directory)
	}
	for p, directories := range recalled {
		p.outbox.expect(1)
		p.outbox.put(api.RecallTag, append(meta.Cached.Reply(), meta.NumberList(slices.Compact(directories)...)...), meta.Cached)
		p.stir()
	}
}
