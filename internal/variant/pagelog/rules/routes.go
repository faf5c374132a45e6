package rules

import (
	"ledgerline/internal/variant/pagelog/text"
	"slices"
	"strings"
)

const (
	// A shorter path is as quick to walk, and a longer would take too much memory.
	minRouteSteps = 8
	maxRouteSteps = 64
	maxRouteBytes = 1 << 10
	// memoryPerRoute is the memory that the process must have for each.
	memoryPerRoute = 64 << 10
	// Only one new route in replaceEvery takes the place of another. Most are not wanted again, and a busy one soon has its turn.
	replaceEvery = 8
)

// route is the way that a long straight path from the root took to its last component. A plan that
// finds it in the cache need not look at the directories one by one. It is never changed once made.
type route struct {
	// prefix is the path without that component.
	prefix   string
	hash     uint64
	way      way
	youngest uint64
	// stripes are those of the way's directories, all of which were current at seen or later.
	stripes []uint16
	seen    version
	// open says that anybody may search every directory.
	open bool
}

// seekRoute finds the cache's place for the route, unless the path is to have none.
func (s *scout) seekRoute() {
	if len(s.given) > maxRouteBytes {
		return
	}
	slashes := strings.Count(s.given, "/")
	if slashes < minRouteSteps || slashes > maxRouteSteps || strings.HasSuffix(s.given, "/") {
		return
	}
	s.prefix = s.given[:strings.LastIndexByte(s.given, '/')+1]
	s.hash = s.cache.mixer.Name(0, s.prefix)
	s.slot = &s.cache.routes[s.hash%uint64(len(s.cache.routes))]
	text.PrefetchAt(s.slot)
}

func (s *scout) prefetchRoute() {
	if s.slot == nil {
		return
	}
	s.known = s.slot.Load()
	if s.known != nil {
		text.PrefetchAt(s.known)
	}
}

// prefetchWay drops a route that is for another path.
func (s *scout) prefetchWay() {
	if s.known == nil || s.known.hash != s.hash {
		s.known = nil
		return
	}
	text.Prefetch(s.known.prefix)
	text.PrefetchAt(&s.known.stripes[0])
	text.PrefetchAt(&s.known.way[0])
	text.PrefetchAt(&s.known.way[len(s.known.way)-1])
}

// recall sets the trail from the cache, if that has a route which is current and which the caller may take.
func (s *scout) recall() {
	known := s.known
	if known == nil || known.prefix != s.prefix || !s.cache.isCurrentRoute(known) {
		return
	}
	text.PrefetchAt(known.way.last())
	steps := len(known.way) - 1
	isBarred := func(d *directory) bool { return !d.allow(&s.call.Caller.User, maySearch) }
	if known.open || !slices.ContainsFunc(known.way[:steps], isBarred) {
		*s.trail = trail{known.way, steps, s.given[len(s.prefix):], known.seen, known.youngest}
	}
}

func (c *directoryCache) isCurrentRoute(r *route) bool {
	isAltered := func(stripe uint16) bool { return version(c.altered[stripe].Load()) > r.seen }
	return version(c.lastAltered.Load()) <= r.seen || !slices.ContainsFunc(r.stripes, isAltered)
}

// remember caches the path, which has led straight to the last component, if it is long.
func (s *scout) remember() {
	if s.slot == nil {
		return
	}
	s.unremembered++
	if s.slot.Load() != nil && s.unremembered < replaceEvery {
		return
	}
	s.unremembered = 0
	const searchableByAll = 0o111
	made := &route{prefix: strings.Clone(s.prefix), hash: s.hash, way: slices.Clone(s.path), stripes: make([]uint16, len(s.path)), seen: s.whole, open: true}
	made.youngest = s.path.youngest()
	for i, d := range s.path {
		made.stripes[i] = d.stripe
		made.open = made.open && d.mode&searchableByAll == searchableByAll
	}
	s.slot.Store(made)
}
