package rules

import (
	"slices"
	"strings"

	"ledgerline/meta"
)

// This file finds inodes and places (§5).

// An inode is a node, with the place by which a request came to it.
type inode struct {
	node
	// directory is 0 for the root and for an orphan.
	directory uint64
	name      string
	way       way
	// record is the value from which the node was read, or nil if there is none where it now belongs.
	record []byte
}

func (i *inode) wayInto() way { return i.way.into(stopOf(&i.node, i.name)) }

// A place is a name in the last directory of a way.
type place struct {
	way  way
	name string
	// entry is nil if it has none.
	entry *inode
}

func (p *place) directory() *stop { return p.way.last() }

// The rights of §4.
const (
	maySearch = 1 << iota
	mayWrite
	mayRead
)

func (o *ownership) allows(user *meta.User, rights uint32) bool {
	granted := o.mode
	switch {
	case user.UID == 0:
		return true
	case user.UID == o.uid:
		granted >>= 6
	case isInGroup(user, o.gid):
		granted >>= 3
	}
	return granted&rights == rights
}

func isInGroup(user *meta.User, gid uint32) bool {
	return user.GID == gid || slices.Contains(user.Groups, gid)
}

func (w way) allows(user *meta.User, rights uint32) bool {
	for i := range w {
		if !w[i].allows(user, rights) {
			return false
		}
	}
	return true
}

func (t *task) may(o *ownership, rights uint32) bool { return o.allows(&t.Caller.User, rights) }

func (t *task) isSuperuser() bool { return t.Caller.UID == 0 }

func (t *task) isOperator() bool { return t.Caller.Admin && t.isSuperuser() }

func (t *task) owns(o *ownership) bool { return t.isSuperuser() || t.Caller.UID == o.uid }

func (t *task) isCreator(n *node) bool { return t.has(meta.Created) && t.owns(&n.ownership) }

func (t *task) maySearchAll(w way) bool { return t.Caller.Admin || w.allows(&t.Caller.User, maySearch) }

func (t *task) failsGuard(n *node) bool { return n.differsFrom(t.IfInode, t.IfVersion) }

// differsFrom takes 0 for any number, or any version.
func (n *node) differsFrom(number, version uint64) bool {
	return number != 0 && number != n.number || version != 0 && version != n.version
}

func (t *task) stepLimit(components int) int {
	if t.isLight() {
		return min(meta.LightSteps+components, meta.MaxSteps)
	}
	return meta.MaxSteps
}

func (t *task) tooFar() meta.Code {
	if t.isLight() {
		return meta.NeedsHeavy
	}
	return meta.Loop
}

// load decodes an entry's value, or the node that a stub stands for, into i.
func (t *task) load(i *inode, value []byte) {
	file := stubOf(value)
	if file != 0 {
		value = t.get(t.key(sharedTable, file, ""))
	}
	i.decode(value)
	i.record = value
}

// inodeAt returns the inode that a table has at a place, without its way, or nil.
func (t *task) inodeAt(table byte, directory uint64, name string) *inode {
	value := t.get(t.passingKey(table, directory, name))
	if value == nil {
		return nil
	}
	i := t.newInode()
	t.load(i, value)
	i.directory = directory
	i.name = name
	i.way = nil
	return i
}

func (t *task) mustInodeAt(table byte, directory uint64, name string) *inode {
	i := t.inodeAt(table, directory, name)
	if i == nil {
		panic(inconsistent("table %c lacks %d %q", table, directory, name))
	}
	return i
}

func (t *task) orphan(number uint64) *inode {
	i := t.mustInodeAt(orphanTable, number, "")
	i.directory = 0
	return i
}

// directoryAt returns the last directory of a way.
func (t *task) directoryAt(w way) *inode {
	i := t.mustInodeAt(directoryTable, t.parentOfLast(w), w.last().name)
	i.way = w[:len(w)-1]
	return i
}

// entry returns the inode at a place, or nil. It looks first in the table that is likelier to have it.
func (t *task) entry(w way, name string, likely byte) *inode {
	i := t.inodeAt(likely, w.last().number, name)
	if i == nil {
		i = t.inodeAt(directoryTable+entryTable-likely, w.last().number, name)
	}
	if i == nil && t.stage == preparing {
		i = t.expected(w.last().number, name)
	}
	if i != nil {
		i.way = w
	}
	return i
}

// How an inode was found by its number.
type finding int

const (
	noInode finding = iota
	byOwnRecord
	byBacklink
	// After a short backlink the inode has only its directory and is a file of some kind.
	byShortBacklink
)

// byNumber finds an inode, but not its way. A file comes by the hinted place if that is one of its own.
func (t *task) byNumber(number, hintAt uint64, hintName string) (*inode, finding) {
	if t.isOrphan(number) {
		return t.orphan(number), byOwnRecord
	}
	if hintAt != 0 {
		i := t.inodeAt(entryTable, hintAt, hintName)
		if i != nil && i.number == number {
			return i, byOwnRecord
		}
	}
	parent, name, isDirectory := t.placeOfDirectory(number)
	if isDirectory {
		return t.mustInodeAt(directoryTable, parent, name), byOwnRecord
	}
	backlinks := t.scan(t.key(backlinkTable, number, ""), 1)
	if backlinks.isDone() {
		return nil, noInode
	}
	parent, name = backlinks.place()
	if strings.HasSuffix(name, "/") {
		return &inode{directory: parent}, byShortBacklink
	}
	return t.mustInodeAt(entryTable, parent, name), byBacklink
}

// place returns that of the backlink at which a cursor is.
func (c *cursor) place() (directory uint64, name string) {
	d := decoder{c.name}
	directory = d.be64()
	return directory, string(d.rest)
}

// addWay gives an inode its way, and reports whether its depth is within a limit.
func (t *task) addWay(i *inode, limit int) bool {
	if i.directory != 0 {
		i.way = t.wayInto(i.directory, limit)
	}
	return i.directory == 0 || i.way != nil
}

// start returns the inode at which the search for a path with so many components starts.
func (t *task) start(at uint64, components int) (*inode, meta.Code) {
	t.wandered = true
	i, how := t.byNumber(max(at, meta.Root), t.HintAt, t.HintName)
	if how == noInode {
		return nil, meta.NotFound
	}
	if i.isOrphan() {
		code := t.checkHolders(i.number)
		if code != meta.OK {
			return nil, code
		}
	}
	switch {
	case components > 0 && !i.isDirectory():
		return nil, meta.NotDirectory
	case i.isOrphan() && !t.Caller.Admin && !t.owns(&i.ownership):
		return nil, meta.AccessDenied
	}
	inReach := t.addWay(i, t.stepLimit(components))
	isOpen := t.maySearchAll(i.way)
	switch {
	case !inReach:
		return nil, t.tooFar()
	case !isOpen && how == byBacklink && i.nlink() > 1:
		return nil, meta.PlaceNeeded
	case !isOpen:
		return nil, meta.AccessDenied
	case how == byShortBacklink:
		return nil, meta.PlaceNeeded
	}
	return i, meta.OK
}

// A search is a path that has been followed in part.
type search struct {
	task *task
	// way leads into the current directory. If that is an orphan, it has that alone. Its spare capacity is the search's own.
	way    way
	orphan *inode
	// isInFile says that the last step led to something that is no directory.
	isInFile bool
	// rest has the components that remain, and does not begin with a slash.
	rest                   string
	steps, limit, symlinks int
}

// A headStart is a search that a route has brought some way, with no refusal. At least one component remains.
type headStart struct {
	at   uint64
	path string
	sighting
	// path[restStart:] has the components that remain, and does not begin with a slash.
	restStart         int
	startDepth, limit int
}

// backUp takes a head start back to a way of so many stops, which still passes its start.
func (h *headStart) backUp(stops int) {
	for len(h.way) > stops {
		h.restStart = len(strings.TrimRight(h.path[:h.restStart], "/")) - len(h.way.last().name)
		h.way = h.way[:len(h.way)-1]
	}
}

// headStart prefers what is left of the plan's: a directory that has been renamed since costs only the steps from there on.
func (t *task) headStart(at uint64, path string) (h headStart, found bool) {
	for i := 0; t.stock != nil && i < len(t.stock.starts); i++ {
		planned := &t.stock.starts[i]
		if planned.at != at || planned.path != path {
			continue
		}
		stops := t.machine.atlas.soundStops(&planned.sighting, t.moment)
		if stops > planned.startDepth {
			h = *planned
			h.backUp(stops)
			return h, true
		}
	}
	r := t.route(max(at, meta.Root), directoryPath(path), t.maxStopsFor(path))
	return t.headStartBy(r, at, path)
}

// directoryPath returns all but the last component of a path, with no slash at either end.
func directoryPath(path string) string { return withoutLast(strings.Trim(path, "/")) }

func withoutLast(path string) string {
	return strings.TrimRight(path[:max(strings.LastIndexByte(path, '/'), 0)], "/")
}

// maxStopsFor returns a bound on the stops that the search for a path may make.
func (t *task) maxStopsFor(path string) int {
	return t.stepLimit(strings.Count(strings.TrimLeft(path, "/"), "/") + 1)
}

// headStartBy is given the route of some beginning of a path's directory, or nil.
func (t *task) headStartBy(r *route, at uint64, path string) (h headStart, found bool) {
	if r == nil {
		return h, false
	}
	rest := strings.TrimLeft(strings.TrimLeft(path, "/")[len(r.path):], "/")
	h = headStart{at: at, path: path, sighting: r.sighting, restStart: len(path) - len(rest), startDepth: r.startDepth}
	h.limit = t.stepLimit(len(r.way) - 1 - r.startDepth + componentCount(rest))
	h.seen = t.tick
	if len(r.way) > h.limit || !r.isOpenTo(t) {
		return h, false
	}
	if t.stage == preparing {
		t.stock.starts = append(t.stock.starts, h)
	}
	return h, true
}

// beginSearch starts on a path that has a component. Without a head start, single steps will find out why.
func (t *task) beginSearch(at uint64, path string) (search, meta.Code) {
	h, found := t.headStart(at, path)
	if found {
		return search{task: t, way: slices.Clip(h.way), rest: path[h.restStart:], steps: len(h.way) - 1, limit: h.limit}, meta.OK
	}
	path = strings.Trim(path, "/")
	components := componentCount(path)
	first, code := t.start(at, components)
	if code != meta.OK {
		return search{}, code
	}
	s := search{task: t, way: first.wayInto(), rest: path, steps: len(first.way), limit: t.stepLimit(components)}
	if first.isOrphan() {
		s.orphan = first
	}
	return s, meta.OK
}

// takeComponent removes the next component, and meets the refusals of a step that need no entry.
func (s *search) takeComponent() (string, meta.Code) {
	name, rest, _ := strings.Cut(s.rest, "/")
	s.rest = strings.TrimLeft(rest, "/")
	s.steps++
	switch {
	case s.steps > s.limit:
		return "", s.task.tooFar()
	case s.isInFile:
		return "", meta.NotDirectory
	case s.mayHaveLeftCell():
		return "", meta.Loop
	case !s.task.may(&s.way.last().ownership, maySearch):
		return "", meta.AccessDenied
	case len(name) > meta.MaxName:
		return "", meta.NameTooLong
	}
	return name, meta.OK
}

// step goes on by a component that has been taken. If that is the last and names an entry
// which is not followed, it returns the entry's inode.
func (s *search) step(name string, followsLast bool) (*inode, meta.Code) {
	t := s.task
	switch {
	case name == ".":
		t.wandered = true
		return nil, meta.OK
	case s.orphan != nil:
		return nil, meta.NotFound
	case name == "..":
		t.wandered = true
		s.way = slices.Clip(s.way[:max(len(s.way)-1, 1)])
		return nil, meta.OK
	}
	isLast := s.rest == ""
	likely := byte(directoryTable)
	if isLast {
		likely = entryTable
	}
	i := t.entry(s.way, name, likely)
	switch {
	case i == nil:
		if t.stage == preparing && !isLast {
			t.stock.isLost = true
		}
		return nil, meta.NotFound
	case i.kind == meta.TypeSymlink && (!isLast || followsLast):
		return nil, s.follow(i)
	case isLast:
		return i, meta.OK
	case i.isDirectory():
		s.way = append(s.way, stopOf(&i.node, name))
	default:
		s.isInFile = true
	}
	return nil, meta.OK
}

// follow is given a symlink in the current directory.
func (s *search) follow(link *inode) meta.Code {
	t := s.task
	t.wandered = true
	isPlanted := t.isPlanted(link)
	switch {
	case t.has(meta.NoSymlinks):
		return meta.Loop
	case t.isLight() && s.symlinks == meta.LightSymlinks:
		return meta.NeedsHeavy
	case s.symlinks == meta.HeavySymlinks:
		return meta.Loop
	case isPlanted && link.directory == meta.Root && t.has(meta.Direct):
		return meta.Loop
	case isPlanted:
		return meta.AccessDenied
	}
	s.symlinks++
	target := string(link.target)
	if strings.HasPrefix(target, "/") {
		s.way = s.way[:1:1]
	}
	s.rest = strings.TrimLeft(strings.TrimRight(target, "/")+"/"+s.rest, "/")
	return meta.OK
}

// isPlanted says that a stranger may have left a symlink for the caller to follow.
func (t *task) isPlanted(link *inode) bool {
	const public = sticky | mayWrite
	directory := link.way.last()
	return directory.mode&public == public && link.uid != t.Caller.UID && link.uid != directory.uid
}

// mayHaveLeftCell says that a symlink has led to the root a caller who alone knows which cell that stands for.
func (s *search) mayHaveLeftCell() bool {
	return s.symlinks > 0 && s.way.last().number == meta.Root && s.task.has(meta.Direct)
}

func hasComponent(path string) bool { return strings.TrimLeft(path, "/") != "" }

func (t *task) resolve(at uint64, path string) (*inode, meta.Code) {
	if !hasComponent(path) {
		return t.start(at, 0)
	}
	s, code := t.beginSearch(at, path)
	var found *inode
	for code == meta.OK && s.rest != "" {
		var name string
		name, code = s.takeComponent()
		if code == meta.OK {
			found, code = s.step(name, t.has(meta.Follow))
		}
	}
	switch {
	case code != meta.OK || found != nil:
		return found, code
	case s.orphan != nil:
		return s.orphan, meta.OK
	case s.mayHaveLeftCell():
		return nil, meta.Loop
	}
	return t.directoryAt(s.way), meta.OK
}

func (t *task) locate(at uint64, path string) (place, meta.Code) {
	if !hasComponent(path) {
		return place{}, meta.Invalid
	}
	s, code := t.beginSearch(at, path)
	var name string
	for code == meta.OK {
		name, code = s.takeComponent()
		if code != meta.OK || s.rest == "" {
			break
		}
		_, code = s.step(name, false)
	}
	switch {
	case code != meta.OK:
		return place{}, code
	case name == "." || name == "..":
		return place{}, meta.Invalid
	case s.orphan != nil:
		return place{}, meta.NotFound
	}
	return place{way: s.way, name: name, entry: t.entry(s.way, name, entryTable)}, meta.OK
}

// checkSession meets the two refusals of every request that uses its session.
func (t *task) checkSession(s session) meta.Code {
	switch {
	case !s.isLive():
		return meta.SessionEnded
	case s.client.name != t.Caller.Name:
		return meta.AccessDenied
	}
	return meta.OK
}

// ownHandle returns the request's handle, which is zero if there is none.
func (t *task) ownHandle() handle { return t.handle(handleKey{t.Session, t.Handle}) }

// cameByHandle reports whether the subject was found by a handle that has some access.
func (t *task) cameByHandle(access meta.Access) bool {
	return t.Handle != 0 && t.ownHandle().access&access != 0
}

// inodeOf returns a handle's inode, without its way.
func (t *task) inodeOf(h handle) *inode {
	i, how := t.byNumber(h.inode, h.directory, h.name)
	if how == noInode || how == byShortBacklink {
		panic(inconsistent("a handle's inode %d cannot be found", h.inode))
	}
	return i
}

func (t *task) subject() (*inode, meta.Code) {
	if t.Handle == 0 {
		return t.resolve(t.At, t.Path)
	}
	code := t.checkSession(t.session(t.Session))
	if code != meta.OK {
		return nil, code
	}
	h := t.ownHandle()
	if h.inode == 0 {
		return nil, meta.BadHandle
	}
	i := t.inodeOf(h)
	inReach := t.addWay(i, t.stepLimit(0))
	if !inReach {
		return nil, t.tooFar()
	}
	return i, meta.OK
}

func (t *task) guardedSubject() (*inode, meta.Code) {
	i, code := t.subject()
	if code == meta.OK && t.failsGuard(&i.node) {
		return nil, meta.VersionMismatch
	}
	return i, code
}
