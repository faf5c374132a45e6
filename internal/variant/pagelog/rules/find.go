package rules

import (
	"slices"
	"strings"

	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// found is the outcome of a search (§5): a refusal, a place with no entry, or an inode and the place by which it came.
type found struct {
	refusal meta.Code
	// indirect says that a symlink was followed, which no claim of a run covers.
	indirect bool
	// way leads into the directory of the place. It is empty for the root and for an orphan.
	way   way
	place place
	node
	// key and value are the record that holds the node.
	key, value string
	// access is that of the handle by which it was found.
	access meta.Access
	// reach is counted only for a write that locks or unlocks a file with several links, and is otherwise nil.
	reach *reach
}

func (f *found) exists() bool { return f.kind != 0 }

// load fills in the node from a record, if there is one.
func (r *reader) load(f *found, key string) bool {
	f.key = key
	f.value = r.value(key)
	if f.value != "" {
		f.node.read(f.value)
	}
	return f.value != ""
}

// loadFile fills in the file at a place, if there is one.
func (r *reader) loadFile(f *found, p place) bool {
	f.place = p
	f.key = r.named(entries, p.name, p.directory)
	f.value = r.value(f.key)
	return f.value != "" && r.loadEntry(f)
}

// loadEntry fills in the node for the entry in f.value, which may be a stub.
func (r *reader) loadEntry(f *found) bool {
	inode, isStub := stubbed(f.value)
	if isStub {
		return r.load(f, r.key(sharedFiles, inode))
	}
	f.node.read(f.value)
	return true
}

func (r *reader) loadDirectory(f *found, p place) bool {
	f.place = p
	return r.load(f, r.named(directories, p.name, p.directory))
}

// whereabouts says how an inode was found from its number.
type whereabouts int

const (
	nowhere whereabouts = iota
	asDirectory
	asOrphan
	byHint
	byBacklink
	byShortBacklink
)

// findNumbered fills in all but the way. It only returns a directory, and of a short backlink it gives only the directory.
func (r *reader) findNumbered(f *found, inode uint64, hint place) (whereabouts, *directory) {
	if hint.directory != 0 && r.loadFile(f, hint) && f.inode == inode {
		return byHint, nil
	}
	*f = found{}
	// A plan that went on from what it does not know yet would read the disk in vain.
	if hint.directory != 0 && r.unknown {
		return nowhere, nil
	}
	d := r.directoryNumbered(inode)
	if d != nil {
		return asDirectory, d
	}
	if r.unknown {
		return nowhere, nil
	}
	if r.load(f, r.key(orphans, inode)) {
		return asOrphan, nil
	}
	if r.unknown {
		return nowhere, nil
	}
	backlink := r.first(r.under(backlinks, inode)).Key
	if backlink == "" {
		return nowhere, nil
	}
	f.place = placeIn(backlink)
	if strings.HasSuffix(backlink, "/") {
		return byShortBacklink, nil
	}
	if !r.loadFile(f, f.place) {
		return nowhere, nil
	}
	return byBacklink, nil
}

func placeIn(backlink string) place { return place{numberIn(backlink, 1), nameIn(backlink, 2)} }

// climb sets the path to the way into a directory. If that is longer than the limit, it keeps only so many of the last directories and returns false.
func (r *reader) climb(d *directory, limit int) bool {
	r.path = r.path[:0]
	for d != nil && len(r.path) < limit {
		r.path = append(r.path, d)
		if d.inode == meta.Root {
			slices.Reverse(r.path)
			return true
		}
		d = r.directoryNumbered(d.place.directory)
	}
	slices.Reverse(r.path)
	return false
}

// search follows one path of a request.
type search struct {
	*reader
	call  *meta.Call
	given string
	steps int
	// limit is the most steps that are known to be allowed. It is worked out exactly only when it is passed.
	limit int

	// rest has the components that come next, and suspended those that come after a symlink's. None begins with a slash.
	rest      string
	suspended []string
	symlinks  int
	// straight says that the path has led only downwards, so that its way is all that it has depended on.
	straight bool
	// expectsNoFile says that the last component is probably free, or a directory.
	expectsNoFile bool
	// rejoined says that it has taken up a trail.
	rejoined bool
	// pathHash covers the start, and the names of the directories entered since.
	pathHash uint64
}

// trail is how far a plan got along a straight path: to the directory of its last component, which it was allowed to reach.
type trail struct {
	way   way
	steps int
	last  string
	seen  version
	// youngest is the way's.
	youngest uint64
}

func (s *search) trailTo(last string) trail {
	return trail{s.keep(s.path), s.steps, last, s.whole, s.path.youngest()}
}

func isLight(c *meta.Call) bool { return c.Flags&meta.Heavy == 0 && c.Op != meta.OpPin }

func tooFar(c *meta.Call) meta.Code {
	if isLight(c) {
		return meta.NeedsHeavy
	}
	return meta.Loop
}

func (r *reader) newSearch(c *meta.Call, path string) search {
	return search{reader: r, call: c, given: path, limit: meta.LightSteps, rest: skipSlashes(path), straight: true}
}

func skipSlashes(path string) string {
	for path != "" && path[0] == '/' {
		path = path[1:]
	}
	return path
}

func (s *search) exactLimit() int {
	if !isLight(s.call) {
		return meta.MaxSteps
	}
	limit := meta.LightSteps
	for range strings.FieldsFuncSeq(s.given, func(r rune) bool { return r == '/' }) {
		limit++
	}
	return min(limit, meta.MaxSteps)
}

func (s *search) allows(steps int) bool {
	if steps > s.limit {
		s.limit = s.exactLimit()
	}
	return steps <= s.limit
}

// reach sets the path to the way into a directory, and the count to the depth of the inode at which the search
// starts: the directory itself, or a file in it. It returns false if that is too far.
func (s *search) reach(d *directory, isFile bool) bool {
	extra := 1
	if isFile {
		extra = 0
	}
	reached := s.climb(d, s.limit+extra)
	if !reached && d != nil {
		s.limit = s.exactLimit()
		reached = s.climb(d, s.limit+extra)
	}
	s.steps = len(s.path) - extra
	return reached
}

// start finds the inode At. It leaves f empty if that is a directory with a place, and then the path leads into it.
func (s *search) start(f *found, at uint64, hint place) meta.Code {
	caller := &s.call.Caller
	how, d := s.findNumbered(f, max(at, meta.Root), hint)
	// A plan need not ask, since handles and sessions are never on disk.
	if how == asOrphan && !s.planning {
		refusal := s.refuseOrphan(s.call, f.inode)
		if refusal != meta.OK {
			return refusal
		}
	}
	switch {
	case how == nowhere:
		return meta.NotFound
	case how != asDirectory && !f.isDirectory() && s.rest != "":
		return meta.NotDirectory
	case how == asOrphan && !caller.Admin && !f.ownedBy(&caller.User):
		return meta.AccessDenied
	case how == asOrphan:
		s.path = s.path[:0]
		return meta.OK
	case how != asDirectory:
		d = s.directoryNumbered(f.place.directory)
	}
	if !s.reach(d, how != asDirectory) {
		return tooFar(s.call)
	}
	barred := !caller.Admin && slices.ContainsFunc(s.path[:s.steps], func(d *directory) bool { return !d.allow(&caller.User, maySearch) })
	switch {
	case barred && how == byBacklink && f.nlink() > 1:
		return meta.PlaceNeeded
	case barred:
		return meta.AccessDenied
	case how == byShortBacklink:
		return meta.PlaceNeeded
	}
	return meta.OK
}

// next takes the next component, and reports whether it is the last.
func (s *search) next() (component string, last bool) {
	component = s.rest
	s.rest = ""
	slash := strings.IndexByte(component, '/')
	if slash >= 0 {
		s.rest = skipSlashes(component[slash:])
		component = component[:slash]
	}
	s.resume()
	return component, s.rest == ""
}

func (s *search) resume() {
	if s.rest == "" && len(s.suspended) > 0 {
		s.rest = s.suspended[len(s.suspended)-1]
		s.suspended = s.suspended[:len(s.suspended)-1]
	}
}

// permit counts a step from a directory, and returns the first of its refusals that do not depend on an entry.
func (s *search) permit(from permissions, component string) meta.Code {
	s.steps++
	switch {
	case !s.allows(s.steps):
		return tooFar(s.call)
	case s.isDiverted():
		return meta.Loop
	case !from.allow(&s.call.Caller.User, maySearch):
		return meta.AccessDenied
	case len(component) > meta.MaxName:
		return meta.NameTooLong
	}
	return meta.OK
}

// isDiverted reports whether a path that must be direct is at the root after a symlink (§5).
func (s *search) isDiverted() bool {
	return s.symlinks > 0 && s.call.Flags&meta.Direct != 0 && s.path.last().inode == meta.Root
}

func isDots(component string) bool { return component == "." || component == ".." }

// stepInOrphan walks from an orphan directory, which has no entries and no way up.
func (s *search) stepInOrphan(f *found, locating bool) meta.Code {
	for s.rest != "" {
		component, last := s.next()
		refusal := s.permit(f.permissions, component)
		switch {
		case refusal != meta.OK:
			return refusal
		case locating && last && isDots(component):
			return meta.Invalid
		case component != ".":
			return meta.NotFound
		}
	}
	return meta.OK
}

// walk steps from the end of the path until no component remains. If locating, the last one need have no entry.
func (s *search) walk(f *found, locating bool, t *trail) meta.Code {
	s.pathHash = s.path.last().inode
	for s.rest != "" {
		if strings.IndexByte(s.rest, '/') >= 0 {
			s.hurry()
		}
		component, last := s.next()
		if last && s.straight && s.planning && !s.rejoined {
			*t = s.trailTo(component)
		}
		refusal := s.permit(s.path.last().permissions, component)
		if refusal != meta.OK {
			return refusal
		}
		if isDots(component) {
			if locating && last {
				return meta.Invalid
			}
			s.straight = false
			if component == ".." && len(s.path) > 1 {
				s.path = s.path[:len(s.path)-1]
			}
			continue
		}
		p := place{s.path.last().inode, component}
		if !last {
			d := s.enter(p)
			if d != nil {
				s.path = append(s.path, d)
				continue
			}
			if s.unknown {
				return meta.NotFound
			}
		}
		exists := s.loadFile(f, p)
		// A plan asks for both records at once only where it will probably need both.
		if !exists && last && (!s.unknown || s.expectsNoFile) {
			exists = s.loadDirectory(f, p)
		}
		switch {
		case last && locating:
			return meta.OK
		case !exists:
			return meta.NotFound
		case f.kind == meta.TypeSymlink && (!last || s.call.Flags&meta.Follow != 0):
			refusal = s.follow(f)
		case last:
			return meta.OK
		case !s.allows(s.steps + 1):
			refusal = tooFar(s.call)
		default:
			refusal = meta.NotDirectory
		}
		if refusal != meta.OK {
			return refusal
		}
	}
	if s.isDiverted() {
		return meta.Loop
	}
	return s.arrive(f)
}

// enter returns the directory at a place, or nil.
func (s *search) enter(p place) *directory {
	s.pathHash = s.cache.mixer.Name(s.pathHash, p.name)
	set := s.cache.setAt(s.pathHash)
	d := s.cachedAt(set, p)
	if d != nil {
		return d
	}
	d = s.directoryAt(p)
	if d != nil {
		s.cache.add(set, d)
		s.cache.add(s.cache.setFor(p), d)
		return d
	}
	if s.planning && !s.unknown {
		return s.guess(p)
	}
	return nil
}

// guess returns the directory that may be about to come to a place, or nil.
func (s *search) guess(p place) *directory {
	d := s.cache.movingTo(p).Load()
	if d == nil || d.place != p {
		s.lost = true
		return nil
	}
	s.straight = false // so it leaves no trail
	return d
}

// hurriedSteps is the most steps that are foreseen at a time.
const hurriedSteps = 32

// foreseen is the steps ahead of a search, but for its last, as the path spells them.
type foreseen struct {
	count     int
	nameBytes [hurriedSteps]int32
	// hashes has the path's hash after each.
	hashes [hurriedSteps]uint64
}

// foresee also starts to load the sets in which their directories would be.
func (s *search) foresee(ahead *foreseen) {
	ahead.count = 0
	for rest, hash := s.rest, s.pathHash; ahead.count < hurriedSteps; ahead.count++ {
		slash := strings.IndexByte(rest, '/')
		if slash < 0 || slash+1 == len(rest) || rest[slash+1] == '/' {
			break
		}
		hash = s.cache.mixer.Name(hash, rest[:slash])
		text.PrefetchAt(s.cache.setAt(hash))
		ahead.nameBytes[ahead.count] = int32(slash)
		ahead.hashes[ahead.count] = hash
		rest = rest[slash+1:]
	}
}

func (c *directoryCache) prefetchDirectories(ahead *foreseen) {
	for _, hash := range ahead.hashes[:ahead.count] {
		d := c.setAt(hash)[0].Load()
		if d != nil {
			text.PrefetchAt(d)
		}
	}
}

// prefetchNames loads the rest of what telling a directory takes.
func (c *directoryCache) prefetchNames(ahead *foreseen) {
	for _, hash := range ahead.hashes[:ahead.count] {
		d := c.setAt(hash)[0].Load()
		if d != nil && len(d.place.name) > len(d.short) {
			text.Prefetch(d.place.name)
		}
		if d != nil && version(c.lastAltered.Load()) > d.seen {
			text.PrefetchAt(&c.altered[d.stripe])
		}
	}
}

// hurry goes in passes so that no load waits for the one before, which is most of the cost of a deep path.
func (s *search) hurry() {
	var ahead foreseen
	s.foresee(&ahead)
	s.cache.prefetchDirectories(&ahead)
	s.cache.prefetchNames(&ahead)
	s.take(&ahead)
}

// take takes the steps that lead to cached directories and meet no refusal.
func (s *search) take(ahead *foreseen) {
	for i, hash := range ahead.hashes[:ahead.count] {
		from := s.path.last()
		name := s.rest[:ahead.nameBytes[i]]
		d := s.cachedAt(s.cache.setAt(hash), place{from.inode, name})
		if d == nil || !s.allows(s.steps+1) || s.isDiverted() || !from.allow(&s.call.Caller.User, maySearch) {
			return
		}
		s.steps++
		s.path = append(s.path, d)
		s.pathHash = hash
		s.rest = s.rest[len(name)+1:]
	}
}

// arrive makes the directory at the end of the path the inode that was found.
func (s *search) arrive(f *found) meta.Code {
	d := s.path.last()
	s.path = s.path[:len(s.path)-1]
	if !s.loadDirectory(f, d.place) {
		return meta.NotFound
	}
	return meta.OK
}

// isPlanted reports whether anybody could have put a symlink in a directory, and one whom the user need not trust did (§5).
func isPlanted(link *node, in *directory, u *meta.User) bool {
	const openToAll = sticky | mayWrite
	return in.mode&openToAll == openToAll && link.uid != u.UID && link.uid != in.uid
}

func (s *search) follow(link *found) meta.Code {
	planted := isPlanted(&link.node, s.path.last(), &s.call.Caller.User)
	switch {
	case s.call.Flags&meta.NoSymlinks != 0:
		return meta.Loop
	case isLight(s.call) && s.symlinks >= meta.LightSymlinks:
		return meta.NeedsHeavy
	case s.symlinks >= meta.HeavySymlinks:
		return meta.Loop
	case planted && s.path.last().inode == meta.Root && s.call.Flags&meta.Direct != 0:
		return meta.Loop
	case planted:
		return meta.AccessDenied
	}
	s.symlinks++
	s.straight = false
	if s.rest != "" {
		s.suspended = append(s.suspended, s.rest)
	}
	if strings.HasPrefix(link.target, "/") {
		s.path = s.path[:1]
	}
	s.rest = skipSlashes(link.target)
	s.resume()
	*link = found{}
	return meta.OK
}

// rejoin takes up a plan's trail, if none of its directories has been altered since.
func (s *search) rejoin(t *trail) bool {
	if t == nil || t.way == nil || s.precedes(t.youngest) || !s.cache.isCurrentWay(t.way, t.seen, s.version) {
		return false
	}
	s.path = append(s.path[:0], t.way...)
	s.steps = t.steps
	s.rest = t.last
	s.rejoined = true
	return true
}

// The two paths of a request.
const (
	firstPath = iota
	secondPath
)

func (r *reader) find(f *found, c *meta.Call, which int, locating bool) {
	*f = found{}
	at, path, hint := c.At, c.Path, place{c.HintAt, c.HintName}
	if which == secondPath {
		at, path = c.ToAt, c.ToPath
	}
	var t *trail
	if r.notes != nil {
		t = &r.notes.trails[which]
	}
	s := r.newSearch(c, path)
	s.expectsNoFile = c.Op == meta.OpList || locating && (which == secondPath || c.Op != meta.OpUnlink && c.Op != meta.OpRename)
	if s.rest != "" {
		hint = place{} // whatever it says, a file is refused
	}
	var refusal meta.Code
	switch {
	case locating && s.rest == "":
		refusal = meta.Invalid
	case !s.rejoin(t):
		refusal = s.start(f, at, hint)
	}
	switch {
	case refusal != meta.OK:
	case f.isOrphan():
		refusal = s.stepInOrphan(f, locating)
	case !f.exists():
		refusal = s.walk(f, locating, t)
	}
	f.refusal = refusal
	f.indirect = s.symlinks > 0
	if refusal == meta.OK {
		f.way = r.keepPath(t)
	}
}

// keepPath returns a lasting copy of the path, which is usually the trail's.
func (r *reader) keepPath(t *trail) way {
	if t != nil && slices.Equal(t.way, r.path) {
		return t.way
	}
	return r.keep(r.path)
}

// locate finds the place that one of a request's paths names.
func (r *reader) locate(f *found, c *meta.Call, which int) { r.find(f, c, which, true) }

// findSubject finds what a request is about.
func (r *reader) findSubject(f *found, c *meta.Call) {
	if c.Handle == 0 {
		r.find(f, c, firstPath, false)
		return
	}
	*f = found{refusal: refuseSession(r.session(c.Session), c)}
	if f.refusal == meta.OK {
		r.findOpen(f, c, r.value(r.key(handles, c.Session, c.Handle)))
	}
}

func refuseSession(s session, c *meta.Call) meta.Code {
	switch {
	case s.standing() != live:
		return meta.SessionEnded
	case s.name != c.Caller.Name:
		return meta.AccessDenied
	}
	return meta.OK
}

// findOpen finds the inode of a handle's record.
func (r *reader) findOpen(f *found, c *meta.Call, record string) {
	*f = found{}
	if record == "" {
		f.refusal = meta.BadHandle
		return
	}
	h := readHandle(record)
	how, d := r.findNumbered(f, h.inode, h.place)
	f.access = h.access
	if how == asOrphan {
		return
	}
	if how != asDirectory {
		d = r.directoryNumbered(f.place.directory)
	}
	s := r.newSearch(c, "")
	switch {
	case !s.reach(d, how != asDirectory):
		f.refusal = tooFar(c)
		return
	case how == asDirectory:
		f.refusal = s.arrive(f)
	}
	f.way = r.keep(r.path)
}

// findClosing finds a handle's inode, without its way, if closing the handle could change it.
func (r *reader) findClosing(f *found, h handle) {
	*f = found{}
	if h.access&depositing != 0 {
		r.findNumbered(f, h.inode, h.place)
	} else {
		r.load(f, r.key(orphans, h.inode))
	}
}
