package rules

import (
	"strings"
	"sync/atomic"

	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// partyScouts go through the stages together. What they load must stay in the processor's cache.
const partyScouts = 16

// scout is a search that goes ahead of a plan's rehearsals, from the root and through the cache alone. If it gets
// to the last component it leaves a trail. Scouts go in parties, one stage at a time, so that they wait for memory together.
type scout struct {
	search
	trail *trail
	ahead foreseen
	// slot is nil unless the path could have a route, which would be for a prefix with this hash.
	slot   *atomic.Pointer[route]
	prefix string
	hash   uint64
	known  *route
}

// scoutAll is given the calls that have the first of a plan's notes.
func (r *reader) scoutAll(calls []meta.Call, planned []notes) {
	root := r.cachedNumbered(meta.Root)
	if root == nil {
		return
	}
	for i := range calls {
		c := &calls[i]
		r.enlist(c, c.At, c.Path, &planned[i].trails[firstPath])
		r.enlist(c, c.ToAt, c.ToPath, &planned[i].trails[secondPath])
		if len(r.party) >= partyScouts || i == len(calls)-1 {
			r.sendParty(root)
		}
	}
}

func (r *reader) enlist(c *meta.Call, at uint64, path string, t *trail) {
	if at <= meta.Root && path != "" && c.Handle == 0 {
		text.Prefetch(path)
		r.party = append(r.party, scout{search: search{call: c, given: path}, trail: t})
	}
}

func (r *reader) sendParty(root *directory) {
	each := func(stage func(*scout)) {
		for i := range r.party {
			if r.party[i].trail.way == nil {
				stage(&r.party[i])
			}
		}
	}
	each(func(s *scout) {
		s.search = r.newSearch(s.call, s.given)
		s.pathHash = root.inode
		s.seekRoute()
	})
	each((*scout).prefetchRoute)
	each((*scout).prefetchWay)
	each((*scout).recall)
	each(func(s *scout) { s.foresee(&s.ahead) })
	each(func(s *scout) { r.cache.prefetchDirectories(&s.ahead) })
	each(func(s *scout) { r.cache.prefetchNames(&s.ahead) })
	each(func(s *scout) { s.leaveTrail(root) })
	r.party = emptied(r.party)
}

func (s *scout) leaveTrail(root *directory) {
	s.path = append(s.path[:0], root)
	s.take(&s.ahead)
	if s.steps == hurriedSteps {
		s.hurry()
	}
	if s.rest != "" && !strings.Contains(s.rest, "/") {
		*s.trail = s.trailTo(s.rest)
		s.remember()
	}
}
