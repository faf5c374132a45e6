package rules

import (
	"slices"
	"strings"
	"sync/atomic"

	"ledgerline/internal/variant/pagelog/text"
)

const (
	// A shorter path is as quick to walk, and a longer would take too much memory.
	minRouteSteps = 8
	maxRouteSteps = 64
	maxRouteBytes = 1 << 10
	// memoryPerRoute is the memory that the process must have for each.
	memoryPerRoute = 64 << 10
)

// route is the way that a long straight path from the root took to its last component. A plan that
// finds it in the cache need not look at the directories one by one. It is never changed once made.
type route struct {
	// prefix is the path without that component.
	prefix   string
	way      way
	youngest uint64
	// stripes are those of the way's directories, all of which were current at seen or later.
	stripes []uint16
	seen    version
	// open says that anybody may search every directory.
	open bool
}

// routeSlot returns the cache's place for a search's route, or nil if it is to have none.
func (s *search) routeSlot() (slot *atomic.Pointer[route], prefix string) {
	if !s.planning || !s.fromRoot || len(s.given) > maxRouteBytes {
		return nil, ""
	}
	prefix = s.given[:strings.LastIndexByte(s.given, '/')+1]
	slashes := strings.Count(prefix, "/")
	if slashes < minRouteSteps || slashes > maxRouteSteps || prefix == s.given {
		return nil, ""
	}
	return &s.cache.routes[s.cache.mixer.Name(0, prefix)%uint64(len(s.cache.routes))], prefix
}

// recall sets a trail from the cache, if that has a route which is current and which the caller may take.
func (s *search) recall(t *trail) {
	slot, prefix := s.routeSlot()
	if slot == nil {
		return
	}
	known := slot.Load()
	if known == nil {
		return
	}
	text.Prefetch(known.prefix)
	text.PrefetchAt(known.way.last())
	if known.prefix != prefix || !s.cache.isCurrentRoute(known) {
		return
	}
	steps := len(known.way) - 1
	isBarred := func(d *directory) bool { return !d.allow(&s.call.Caller.User, maySearch) }
	if known.open || !slices.ContainsFunc(known.way[:steps], isBarred) {
		*t = trail{known.way, steps, s.given[len(prefix):], known.seen, known.youngest}
	}
}

func (c *directoryCache) isCurrentRoute(r *route) bool {
	isAltered := func(stripe uint16) bool { return version(c.altered[stripe].Load()) > r.seen }
	return version(c.lastAltered.Load()) <= r.seen || !slices.ContainsFunc(r.stripes, isAltered)
}

// remember returns a lasting copy of the path, which has led straight to the last component, and caches it if it is long.
func (s *search) remember() way {
	slot, prefix := s.routeSlot()
	if slot == nil {
		return s.keep(s.path)
	}
	const searchableByAll = 0o111
	made := &route{prefix: strings.Clone(prefix), way: slices.Clone(s.path), stripes: make([]uint16, len(s.path)), seen: s.whole, open: true}
	made.youngest = s.path.youngest()
	for i, d := range s.path {
		made.stripes[i] = d.stripe
		made.open = made.open && d.mode&searchableByAll == searchableByAll
	}
	slot.Store(made)
	return made.way
}
