package rules

import (
	"hash/maphash"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"ledgerline/meta"
)

// A stop is a directory as a way sees it: all that matters about it to what lies beneath.
// Making or removing its entries changes none of this.
type stop struct {
	number uint64
	name   string
	ownership
	hasDefaultMode bool
	// ward is nil unless the directory is a vault or has a hold.
	ward *ward
}

type ward struct {
	isVault bool
	vault   vaultTerms
	isHeld  bool
	// holdNumber is 0 if there is no hold.
	holdNumber uint64
}

func stopOf(n *node, name string) stop {
	s := stop{number: n.number, name: name, ownership: n.ownership, hasDefaultMode: n.defaultMode != 0}
	if n.isVault || n.holds.count > 0 {
		s.ward = &ward{isVault: n.isVault, vault: n.vault, isHeld: n.holds.count > 0, holdNumber: n.holdNumber}
	}
	return s
}

// A way is directories from the root down. Ways share memory, so none is ever changed or appended to.
type way []stop

func (w way) last() *stop { return &w[len(w)-1] }

// parentOfLast is 0 for the way into the root. A near way may begin at another directory.
func (t *task) parentOfLast(w way) uint64 {
	if len(w) > 1 {
		return w[len(w)-2].number
	}
	parent, _, _ := t.placeOfDirectory(w[0].number)
	return parent
}

func (w way) into(s stop) way { return append(slices.Clip(w), s) }

// A route is the way into the directory that a path names, if the path leads straight down
// through directories. It is the same for every caller, and never changes.
type route struct {
	start uint64
	path  string
	sighting
	// startDepth is the position in the way of the directory that the path starts from.
	startDepth int
	// gates has the ownership of each stop that somebody may not search, unless the stop before has the same.
	gates []ownership
	// nameBytes is about the length of the strings that the path and the names point into.
	nameBytes int
}

// A sighting is a way as it was at one tick.
type sighting struct {
	way  way
	seen tick
	// end is the number of its last stop, and newest the highest on it.
	end, newest uint64
	// badges is the set of those of its stops.
	badges [1 << badgeBits / 64]uint64
}

// isOpenTo reports whether a task's caller may start at the route's start and search from there on.
func (r *route) isOpenTo(t *task) bool {
	for i := range r.gates {
		if !t.may(&r.gates[i], maySearch) {
			return t.maySearchAll(r.way[:r.startDepth]) && r.way[r.startDepth:].allows(&t.Caller.User, maySearch)
		}
	}
	return true
}

const (
	reshapedBits = 16
	badgeBits    = 8
	// placeBytes is the memory that the atlas may use for each of its places.
	placeBytes = 512
	// Longer routes are found anew each time.
	maxKeptStops     = 48
	maxKeptPathBytes = 1024
)

// An atlas remembers routes, so that a deep path costs one hash and no lookups. Nothing is
// removed when a directory changes. Instead each use asks whether any of its stops has.
type atlas struct {
	seed maphash.Seed
	// Each route has two places to be, so that two hot ones seldom take turns in one.
	routes [][2]routePlace
	// reshaped is by a hash of a directory's number.
	reshaped [1 << reshapedBits]reshaping
	scatter  scatterer
	// lastChanged is the last tick that did so to any directory, and lastReshaped to one which others may lie beneath.
	lastChanged, lastReshaped atomic.Uint64
	// lately has the last by a directory's badge, which is a hash so short that this stays in the processor's cache.
	lately [1 << badgeBits]atomic.Uint64
	// Plans change keptBytes, so it has a cache line of its own.
	_         [64]byte
	keptBytes atomic.Int64
}

// A reshaping has the last tick that changed the stop or the place of a directory with some hash, and the
// last that did so to any other than that one. Without those, each rename would void some routes that do not pass it.
type reshaping struct {
	// They are written in this order, and read in the opposite.
	others, directory, latest atomic.Uint64
}

// A routePlace has its route's hash, so that a search seldom follows the pointer in vain. The two may disagree.
type routePlace struct {
	hash  atomic.Uint64
	route atomic.Pointer[route]
}

// reshape must be called by whatever moves or removes a directory, or changes what its stop would hold.
func (a *atlas) reshape(directory *node, now tick) {
	// A way that once went through a directory with no subdirectory ends at one that has been reshaped since.
	if directory.subdirectories > 0 {
		a.lastReshaped.Store(uint64(now))
	}
	r := &a.reshaped[a.scatter.of(directory.number, reshapedBits)]
	if r.directory.Load() != directory.number {
		r.others.Store(r.latest.Load())
		r.directory.Store(directory.number)
	}
	r.latest.Store(uint64(now))
	a.lately[a.badgeOf(directory.number)].Store(uint64(now))
	a.lastChanged.Store(uint64(now))
}

func (a *atlas) isReshaped(directory uint64, since tick) bool {
	r := &a.reshaped[a.scatter.of(directory, reshapedBits)]
	return r.latest.Load() > uint64(since) && (r.directory.Load() == directory || r.others.Load() > uint64(since))
}

func (a *atlas) badgeOf(directory uint64) uint64 { return a.scatter.of(directory, badgeBits) }

// isUntouched may fail to see that no stop of a sighting has changed since a tick, but mostly spares a walk along its way.
func (a *atlas) isUntouched(s *sighting, since tick) bool {
	if a.lastChanged.Load() <= uint64(since) {
		return true
	}
	if a.lastReshaped.Load() <= uint64(since) {
		return !a.isReshaped(s.end, since)
	}
	for word, badges := range s.badges {
		for ; badges != 0; badges &= badges - 1 {
			if a.lately[64*word+bits.TrailingZeros64(badges)].Load() > uint64(since) {
				return false
			}
		}
	}
	return true
}

// soundStops returns how many stops of a sighting, from the root down, are true at a moment. That may be earlier than its own.
func (a *atlas) soundStops(s *sighting, m *moment) int {
	since := min(s.seen, m.tick)
	if s.newest < m.globals.base && a.isUntouched(s, since) {
		return len(s.way)
	}
	for i := range s.way {
		if s.way[i].number >= m.globals.base || a.isReshaped(s.way[i].number, since) {
			return i
		}
	}
	return len(s.way)
}

func (a *atlas) holds(s *sighting, m *moment) bool { return a.soundStops(s, m) == len(s.way) }

// route returns the route of as much of a path as leads straight down through directories. It returns nil if the start
// is no directory, and may stop short, or return nil, where the way would be longer than maxStops.
func (t *task) route(start uint64, path string, maxStops int) *route {
	// The route stands for the records on its way, so they need no place in the stock.
	s := t.stock
	t.stock = nil
	d := descent{route: t.nearestRoute(start, path, maxStops), path: path, maxStops: maxStops}
	for name := d.next(); name != ""; name = d.next() {
		t.descend(&d, name, t.get(t.key(directoryTable, d.route.end, name)))
	}
	t.stock = s
	return d.route
}

// wayInto returns the way into a directory that exists, or nil if that has more than maxStops.
func (t *task) wayInto(directory uint64, maxStops int) way {
	var r *route
	for i := 0; t.stock != nil && i < len(t.stock.routes); i++ {
		if t.stock.routes[i].end == directory && t.machine.atlas.holds(&t.stock.routes[i].sighting, t.moment) {
			r = t.stock.routes[i]
		}
	}
	if r == nil {
		r = t.route(directory, "", maxStops)
		if r != nil && t.stage == preparing {
			t.stock.routes = append(t.stock.routes, r)
		}
	}
	if r == nil || len(r.way) > maxStops {
		return nil
	}
	return r.way
}

// nearWayInto returns at most the last MaxSteps directories of the way into one that exists (§11).
func (t *task) nearWayInto(directory uint64) way {
	w := t.wayInto(directory, meta.MaxSteps)
	if w == nil {
		w, _ = t.climb(directory, meta.MaxSteps)
	}
	if w == nil {
		panic(inconsistent("directory %d cannot be found", directory))
	}
	return w
}

// nearestRoute returns the route of a path, or else of some beginning of it.
func (t *task) nearestRoute(start uint64, path string, maxStops int) *route {
	for tries := 0; ; tries++ {
		r := t.recall(start, path)
		if r != nil {
			return r
		}
		if path == "" {
			break
		}
		path = shortened(path, tries)
	}
	w, isWhole := t.climb(start, maxStops)
	if !isWhole {
		return nil
	}
	r := &route{start: start, startDepth: len(w) - 1, sighting: sighting{seen: t.tick}}
	for depth := range w {
		r.extend(&t.machine.atlas, w[:depth+1])
		r.nameBytes += len(w[depth].name)
	}
	t.remember(r)
	return r
}

// shortened returns the beginning of a path to look for after so many earlier tries. The more
// there were, the more components it drops, lest a long path be hashed hundreds of times.
func shortened(path string, tries int) string {
	for range 1 + tries*tries/4 {
		path = withoutLast(path)
	}
	return path
}

// extend gives a route that is being made a way with one more stop.
func (r *route) extend(a *atlas, w way) {
	s := w.last()
	badge := a.badgeOf(s.number)
	r.badges[badge/64] |= 1 << (badge % 64)
	r.way = w
	r.end = s.number
	r.newest = max(r.newest, s.number)
	isRepeated := len(r.gates) > 0 && r.gates[len(r.gates)-1] == s.ownership
	if s.mode&0o111 != 0o111 && !isRepeated {
		r.gates = append(slices.Clip(r.gates), s.ownership)
	}
}

func (t *task) placesOf(start uint64, path string) (hash uint64, places *[2]routePlace) {
	atlas := &t.machine.atlas
	// SipHash would cost a long path more than the rest of its search, and a collision here only forgets a route.
	hash = maphash.String(atlas.seed, path) ^ atlas.scatter.of(start, 64)
	place, _ := bits.Mul64(hash, uint64(len(atlas.routes)))
	return hash, &atlas.routes[place]
}

// recall returns a route that the atlas has and that is true, or nil.
func (t *task) recall(start uint64, path string) *route {
	hash, places := t.placesOf(start, path)
	for i := range places {
		if places[i].hash.Load() != hash {
			continue
		}
		r := places[i].route.Load()
		if t.isRouteOf(r, start, path) {
			return r
		}
	}
	return nil
}

// isRouteOf reports whether a route, which may be nil, is that of a path and is true.
func (t *task) isRouteOf(r *route, start uint64, path string) bool {
	return r != nil && r.start == start && r.path == path && t.machine.atlas.holds(&r.sighting, t.moment)
}

// remember gives a route the place of an older one for its path, or else a free one, or else either.
func (t *task) remember(r *route) {
	// In the middle of a round there is no tick as of which a route is true.
	if t.stage == applying || cap(r.way) > maxKeptStops {
		return
	}
	hash, places := t.placesOf(r.start, r.path)
	chosen := &places[rand.N(len(places))]
	for i := range places {
		held := places[i].hash.Load()
		if held == hash || held == 0 {
			chosen = &places[i]
			break
		}
	}
	a := &t.machine.atlas
	a.put(chosen, hash, r)
	for a.keptBytes.Load() > a.limitBytes() {
		a.put(&a.routes[rand.N(len(a.routes))][rand.N(len(places))], 0, nil)
	}
}

func (a *atlas) limitBytes() int64 {
	// Enough is spared for the longest route, which an atlas of a few places must be able to hold too.
	const spareBytes = 8 << 10
	return int64(2*len(a.routes))*placeBytes + spareBytes
}

// admits says whether the routes of a descent are to be remembered. A full atlas takes only a few, since making
// one to last costs more than the descent, and pushes out another. A path that is much used soon has its turn.
func (a *atlas) admits() bool {
	return a.keptBytes.Load() < a.limitBytes()/8*7 || rand.N(16) == 0
}

// put gives a place a route, or none.
func (a *atlas) put(p *routePlace, hash uint64, r *route) {
	old := p.route.Swap(r)
	p.hash.Store(hash)
	a.keptBytes.Add(r.memory() - old.memory())
}

// memory is about what a route, or nil, keeps alive.
func (r *route) memory() int64 {
	const routeBytes, stopBytes, gateBytes = 144, 48, 12
	if r == nil {
		return 0
	}
	return int64(routeBytes + stopBytes*cap(r.way) + gateBytes*cap(r.gates) + r.nameBytes)
}

// climb returns at most the last maxStops of the way into a directory, by its parent records, or nil if it is no directory.
// What is not whole does not begin at the root, so it must never become a route.
func (t *task) climb(directory uint64, maxStops int) (w way, isWhole bool) {
	for directory != 0 && len(w) < maxStops {
		parent, name, found := t.placeOfDirectory(directory)
		if !found {
			return nil, false
		}
		var n node
		n.decode(t.get(t.key(directoryTable, parent, name)))
		w = append(w, stopOf(&n, name))
		directory = parent
	}
	slices.Reverse(w)
	return slices.Clip(w), directory == 0
}

func (t *task) placeOfDirectory(directory uint64) (parent uint64, name string, found bool) {
	if directory == meta.Root {
		return 0, "", true
	}
	d := decoder{t.get(t.key(parentTable, directory, ""))}
	if d.rest == nil {
		return 0, "", false
	}
	parent = d.uint()
	return parent, string(d.rest), true
}

// A descent goes on from the route of a path's beginning. The routes that it makes share one way and one copy of the path.
type descent struct {
	// route is as far as it has come, or nil if there was none to begin with.
	route    *route
	path     string
	maxStops int
	// way is nil until the first step. isPrivate says that the route is not in the atlas, and so may still change.
	way              way
	isPrivate, ended bool
	// isLasting says that its routes may go in the atlas. Otherwise they point into the call, and into room if that is not nil.
	isLasting bool
	room      *way
}

func (d *descent) rest() string { return strings.TrimLeft(d.path[len(d.route.path):], "/") }

// next returns the subdirectory to look for, or "" if the descent has ended.
func (d *descent) next() string {
	if d.route == nil || d.ended || len(d.route.way) >= d.maxStops {
		return ""
	}
	name, _, _ := strings.Cut(d.rest(), "/")
	if len(name) > meta.MaxName || name == "." || name == ".." {
		return ""
	}
	return name
}

// copyWay makes the way and the path that the descent's routes will share, with room for so many
// more stops. The names move to that path, lest the way keep the paths of many earlier descents alive.
func (d *descent) copyWay(more int) {
	r := d.route
	stops := min(len(r.way)+more, d.maxStops)
	if !d.isLasting {
		d.way = append(borrowStops(d.room, stops), r.way...)
		return
	}
	d.path = strings.Clone(d.path)
	d.way = append(make(way, 0, stops), r.way...)
	r.nameBytes = len(d.path)
	rest := d.path
	for i := range d.way {
		s := &d.way[i]
		if i <= r.startDepth {
			r.nameBytes += len(s.name)
		} else {
			rest = strings.TrimLeft(rest, "/")
			s.name, rest = rest[:len(s.name)], rest[len(s.name):]
		}
	}
}

// borrowStops returns an empty way with room for so many, from the spare capacity of another if that is not nil.
func borrowStops(room *way, stops int) way {
	const maxRoom = 1024
	if room == nil {
		return make(way, 0, stops)
	}
	if cap(*room)-len(*room) < stops {
		*room = make(way, 0, min(2*cap(*room), maxRoom)+stops)
	}
	taken := len(*room)
	*room = (*room)[:taken+stops]
	return (*room)[taken : taken : taken+stops]
}

// descend takes the step that next has named, to a subdirectory's node, or ends the descent if that is nil.
func (t *task) descend(d *descent, name string, value []byte) {
	if value == nil {
		d.ended = true
		return
	}
	// This may fail, and must then leave the route as it was.
	var n node
	n.decode(value)
	rest := d.rest()
	if !d.isPrivate {
		d.route = new(*d.route)
	}
	if d.way == nil {
		d.isLasting = len(d.path) <= maxKeptPathBytes && t.stage != applying && t.machine.atlas.admits()
		d.copyWay(componentCount(rest))
	}
	r := d.route
	r.path = d.path[:len(d.path)-len(rest)+len(name)]
	r.seen = t.tick
	d.way = append(d.way, stopOf(&n, r.path[len(r.path)-len(name):]))
	r.extend(&t.machine.atlas, d.way)
	// A directory on the way is worth a place only if other paths branch off there.
	d.isPrivate = !d.isLasting || len(r.path) < len(d.path) && n.subdirectories < 2
	if !d.isPrivate {
		t.remember(r)
	}
}

func componentCount(path string) int {
	count := 0
	for name := range strings.SplitSeq(path, "/") {
		if name != "" {
			count++
		}
	}
	return count
}
