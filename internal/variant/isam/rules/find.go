package rules

import (
	"strings"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// found is the outcome of a search (§5): a refusal, or a place, or an inode with the place by which it came.
type found struct {
	refusal meta.Code
	// The root and orphans have no place, and no way.
	place
	way *directory
	// home is the table that holds the node, or 0 if there is no inode. stored is the node as it was found.
	home   byte
	stored []byte
	// node is changed by a write's draft, before its effects save it.
	node
}

func (f *found) exists() bool   { return f.home != 0 }
func (f *found) isOrphan() bool { return f.home == field.Orphans }

func (f *found) depth() int {
	if f.way == nil {
		return 0
	}
	return f.way.depth + 1
}

func (f *found) nlink() uint64 {
	switch {
	case f.isOrphan():
		return 0
	case f.isDirectory():
		return 2 + f.subdirectories
	}
	return max(f.links, 1)
}

// take fills in the inode from a record, which may be nil or a stub, and reports whether there is one.
func (r *request) take(f *found, table byte, value []byte) bool {
	if isStub(value) {
		table = field.Shared
		stub := field.Reader(value[1:])
		value = r.get(r.key(table, stub.Uint(), ""))
	}
	if value == nil && f.exists() {
		f.home = 0
		f.node = node{}
	}
	f.stored = value
	if value != nil {
		f.home = table
		f.decode(value)
	}
	return value != nil
}

func isStub(value []byte) bool { return len(value) > 0 && value[0] == 0 }

func (r *request) readAt(f *found, table byte, at place) bool {
	f.place = at
	return r.take(f, table, r.get(r.key(table, at.parent, at.name)))
}

func (r *request) readOrphan(f *found, inode uint64) bool {
	f.place = place{}
	return r.take(f, field.Orphans, r.get(r.key(field.Orphans, inode, "")))
}

func (r *request) readEntry(f *found, in *directory, name string) bool {
	f.way = in
	at := place{in.inode, name}
	tables := likelyTables(r.call)
	lacks := r.query.Lacks
	// A page that is lacking nearly always has the row, and the call will be tried again.
	return r.readAt(f, tables[0], at) || r.query.Lacks == lacks && r.readAt(f, tables[1], at)
}

// likelyTables returns the two tables of entries, beginning with the one in which a call's path probably ends.
func likelyTables(call *meta.Call) [2]byte {
	if call.Op == meta.OpList || call.Op == meta.OpRmdir || call.Op == meta.OpCache {
		return [2]byte{field.Directories, field.Entries}
	}
	return [2]byte{field.Entries, field.Directories}
}

func (r *request) readDirectory(f *found, d *directory) {
	f.way = d.up
	r.readAt(f, field.Directories, d.place())
}

// readFile finds a file at a likely place, or else by its first backlink. If that is short, only the place is filled in.
func (r *request) readFile(f *found, inode uint64, likely place) (exists, atLikely bool) {
	if likely.parent != 0 {
		r.readAt(f, field.Entries, likely)
		if f.inode == inode {
			return true, true
		}
	}
	first := r.backlinkAfter(inode, place{})
	if first.parent == 0 || strings.HasSuffix(first.name, "/") {
		*f = found{place: first}
	} else {
		r.readAt(f, field.Entries, first)
	}
	return first.parent != 0, false
}

// search follows one path, or one handle.
type search struct {
	*request
	into *found
	// given is the path as the request has it.
	given string
	// in is the current inode if that is a directory.
	in       *directory
	steps    int
	symlinks int
	// detoured says that the search has followed something other than the names of directories.
	detoured bool
}

func (s *search) tooFar(steps int) meta.Code {
	switch {
	case steps <= meta.LightSteps:
		return meta.OK
	case s.isHeavy() && steps > meta.MaxSteps:
		return meta.Loop
	case s.isHeavy():
		return meta.OK
	case steps > meta.MaxSteps || !hasComponents(s.given, steps-meta.LightSteps):
		return meta.NeedsHeavy
	}
	return meta.OK
}

func hasComponents(path string, atLeast int) bool {
	for path = strings.TrimLeft(path, "/"); path != "" && atLeast > 0; atLeast-- {
		_, path = cutComponent(path)
	}
	return atLeast == 0
}

func trimSlashes(path string) string { return strings.Trim(path, "/") }

// cutComponent takes a path that does not begin with a slash, and leaves another.
func cutComponent(path string) (name, rest string) {
	end := strings.IndexByte(path, '/')
	if end < 0 {
		return path, ""
	}
	for rest = path[end+1:]; rest != "" && rest[0] == '/'; {
		rest = rest[1:]
	}
	return path[:end], rest
}

// start sets in if the inode is a directory, and otherwise fills into.
func (s *search) start(inode uint64, hint place, hasPath bool) meta.Code {
	inode = max(inode, meta.Root)
	f := s.into
	d, tooDeep := s.directoryByNumber(inode)
	if tooDeep {
		return s.tooFar(meta.MaxSteps + 1)
	}
	if d != nil {
		s.in = d
		s.steps = d.depth
		return s.admit(d.depth, d.up, meta.AccessDenied)
	}
	orphaned := s.readOrphan(f, inode)
	if orphaned {
		return s.startAtOrphan(hasPath)
	}
	exists, hinted := s.readFile(f, inode, hint)
	if !exists {
		return meta.NotFound
	}
	if hasPath {
		return meta.NotDirectory
	}
	code := s.climb()
	if code != meta.OK {
		return code
	}
	denial := meta.AccessDenied
	if !hinted && f.links > 1 {
		denial = meta.PlaceNeeded
	}
	code = s.admit(f.depth(), f.way, denial)
	if code == meta.OK && !f.exists() {
		return meta.PlaceNeeded
	}
	return code
}

func (s *search) startAtOrphan(hasPath bool) meta.Code {
	f := s.into
	code := s.stillHeld(f.inode)
	if code != meta.OK {
		return code
	}
	if hasPath && !f.isDirectory() {
		return meta.NotDirectory
	}
	if !s.call.Caller.Admin && !f.ownedBy(s.user()) {
		return meta.AccessDenied
	}
	if hasPath {
		s.in = &directory{traits: f.traits(), isOrphan: true}
	}
	return meta.OK
}

// stillHeld refuses an orphan that only waits for the purge (§5).
func (s *search) stillHeld(orphan uint64) meta.Code {
	// Holders are all in memory, so a plan has nothing to fetch for them.
	if s.planning {
		return meta.OK
	}
	holders := s.live.Openers.At(s.epoch, orphan).Holders
	if !s.isHeavy() && holders > meta.LightHolders {
		return meta.NeedsHeavy
	}
	if holders > meta.HeavyHolders {
		return meta.OK
	}
	for session := range s.live.Holders(s.epoch, orphan) {
		if !s.live.Sessions.At(s.epoch, session).Ended() {
			return meta.OK
		}
	}
	return meta.NotFound
}

// climb finds the way of the place that into has.
func (s *search) climb() meta.Code {
	way, tooDeep := s.directoryByNumber(s.into.parent)
	s.into.way = way
	switch {
	case tooDeep:
		return s.tooFar(meta.MaxSteps + 1)
	case way == nil:
		return meta.NotFound
	}
	return s.tooFar(s.into.depth())
}

// admit checks an inode that was named by number.
func (s *search) admit(depth int, way *directory, denial meta.Code) meta.Code {
	code := s.tooFar(depth)
	if code == meta.OK && !s.call.Caller.Admin && !way.searchable(s.user(), 0) {
		return denial
	}
	return code
}

// skip goes as far along a path as its plan has, and returns the rest. A refusal on the way is left for single steps to meet.
func (s *search) skip(path string, planned trail) (rest string) {
	to := planned.to
	if to == nil || !s.atlas.holds(to, s.epoch) || s.tooFar(to.depth) != meta.OK {
		return path
	}
	if to.restricted != nil && !to.up.searchable(s.user(), s.in.depth) {
		return path
	}
	s.in = to
	s.steps = to.depth
	return path[planned.bytes:]
}

// follow resolves or locates a path. planned is the longest trail that a plan has found for it.
func (s *search) follow(at uint64, hint place, locating bool, planned *trail) meta.Code {
	path := trimSlashes(s.given)
	if locating && path == "" {
		return meta.Invalid
	}
	code := s.start(at, hint, path != "")
	if code != meta.OK || s.in == nil {
		return code
	}
	rest := path
	if !s.in.isOrphan {
		rest = s.skip(path, *planned)
	}
	for rest != "" {
		name, after := cutComponent(rest)
		rest = after
		code = s.mayStep(name)
		isDots := name == "." || name == ".."
		switch {
		case code != meta.OK:
			return code
		case locating && rest == "":
			return s.locate(name, isDots)
		case name == "..":
			code = s.ascend()
		case name != ".":
			rest, code = s.descend(name, rest)
		}
		if code != meta.OK || s.in == nil {
			return code
		}
		s.detoured = s.detoured || isDots
		if s.planning && !s.detoured {
			*planned = trail{len(path) - len(rest), s.in}
		}
	}
	if s.mayLeaveCell() {
		return meta.Loop
	}
	if !s.in.isOrphan {
		s.readDirectory(s.into, s.in)
	}
	return meta.OK
}

// mayLeaveCell says that a symlink has led to the root, where a client of several cells wants to go on by itself.
func (s *search) mayLeaveCell() bool {
	return s.symlinks > 0 && s.in.inode == meta.Root && s.has(meta.Direct)
}

func (s *search) mayStep(name string) meta.Code {
	s.steps++
	code := s.tooFar(s.steps)
	switch {
	case code != meta.OK:
		return code
	case s.mayLeaveCell():
		return meta.Loop
	case !s.in.grants(s.user(), toSearch):
		return meta.AccessDenied
	case len(name) > meta.MaxName:
		return meta.NameTooLong
	}
	return meta.OK
}

func (s *search) locate(name string, isDots bool) meta.Code {
	switch {
	case isDots:
		return meta.Invalid
	case s.in.isOrphan:
		return meta.NotFound
	}
	s.readEntry(s.into, s.in, name)
	return meta.OK
}

func (s *search) ascend() meta.Code {
	if s.in.isOrphan {
		return meta.NotFound
	}
	if s.in.up != nil {
		s.in = s.in.up
	}
	return meta.OK
}

// descend steps to an entry, and returns what is then left of the path. If the entry is the result, in becomes nil.
func (s *search) descend(name, rest string) (string, meta.Code) {
	if rest != "" {
		lacks := s.query.Lacks
		next := s.subdirectory(s.in, name)
		if s.query.Lacks != lacks {
			return "", meta.NotFound
		}
		if next != nil {
			s.in = next
			return rest, meta.OK
		}
	}
	f := s.into
	exists := s.readEntry(f, s.in, name)
	switch {
	case !exists && s.planning && rest != "":
		return rest, s.anticipate(f.place)
	case !exists:
		return "", meta.NotFound
	case f.kind == meta.TypeSymlink && (rest != "" || s.has(meta.Follow)):
		return s.expand(f, rest)
	case rest == "":
		s.in = nil
		return "", meta.OK
	}
	code := s.tooFar(s.steps + 1)
	if code == meta.OK {
		code = meta.NotDirectory
	}
	return "", code
}

// anticipate has a plan go on in the directory that is expected at a place.
func (s *search) anticipate(at place) meta.Code {
	s.detoured = true
	s.in, _ = s.directoryByNumber(s.atlas.expectedAt(at))
	if s.in == nil {
		s.astray = true
		return meta.NotFound
	}
	return meta.OK
}

func (s *search) expand(symlink *found, rest string) (string, meta.Code) {
	if s.has(meta.NoSymlinks) {
		return "", meta.Loop
	}
	if !s.isHeavy() && s.symlinks == meta.LightSymlinks {
		return "", meta.NeedsHeavy
	}
	if s.symlinks == meta.HeavySymlinks {
		return "", meta.Loop
	}
	s.symlinks++
	if isPlanted(s.request, symlink) {
		if s.mayLeaveCell() {
			return "", meta.Loop
		}
		return "", meta.AccessDenied
	}
	s.detoured = true
	target := string(symlink.target)
	for strings.HasPrefix(target, "/") && s.in.up != nil {
		s.in = s.in.up
	}
	return trimSlashes(strings.TrimRight(target, "/") + "/" + rest), meta.OK
}

func (s *search) byHandle() meta.Code {
	session := s.live.Sessions.At(s.epoch, s.call.Session)
	s.handle = s.live.Handles.At(s.epoch, s.handleKey())
	switch {
	case !session.Live():
		return meta.SessionEnded
	case session.Name != s.call.Caller.Name:
		return meta.AccessDenied
	case !s.handle.Exists():
		return meta.BadHandle
	}
	orphaned := s.readOrphan(s.into, s.handle.Inode)
	if orphaned {
		return meta.OK
	}
	if s.handle.Directory != 0 {
		s.readFile(s.into, s.handle.Inode, place{s.handle.Directory, s.handle.Name})
		return s.climb()
	}
	d, tooDeep := s.directoryByNumber(s.handle.Inode)
	switch {
	case tooDeep:
		return s.tooFar(meta.MaxSteps + 1)
	case d == nil:
		return meta.NotFound
	}
	s.readDirectory(s.into, d)
	return s.tooFar(d.depth)
}

func (r *request) handleKey() live.HandleKey {
	return live.HandleKey{Session: r.call.Session, Handle: r.call.Handle}
}

// What an operation can be told to find.

func theSubject(r *request) {
	s := search{request: r, into: &r.subject}
	if r.call.Handle != 0 {
		r.subject.refusal = s.byHandle()
		return
	}
	s.given = r.call.Path
	r.subject.refusal = s.follow(r.call.At, place{r.call.HintAt, r.call.HintName}, false, &r.trails[0])
}

func thePlace(r *request) {
	s := search{request: r, into: &r.subject, given: r.call.Path}
	r.subject.refusal = s.follow(r.call.At, place{}, true, &r.trails[0])
}

func theTarget(r *request) {
	s := search{request: r, into: &r.target, given: r.call.ToPath}
	r.target.refusal = s.follow(r.call.ToAt, place{}, true, &r.trails[1])
}

// theHandle finds the subject only if closing the handle may change it, and then without its way.
func theHandle(r *request) {
	r.handle = r.live.Handles.At(r.epoch, r.handleKey())
	if r.handle.Exists() {
		r.findOpened()
	}
}

func (r *request) findOpened() {
	orphaned := r.readOrphan(&r.subject, r.handle.Inode)
	if !orphaned && r.handle.Access&depositing != 0 {
		r.readFile(&r.subject, r.handle.Inode, place{r.handle.Directory, r.handle.Name})
	}
}

func theLease(r *request) {
	// Leases are all in memory, so a plan has nothing to fetch for them.
	if !r.planning {
		r.lease = numberedLease{r.call.Lease, r.live.Leases.At(r.epoch, r.call.Lease)}
	}
}

// theXattr looks for the subject's xattr Name.
func theXattr(r *request) {
	f := &r.subject
	r.xattr = xattr{}
	r.xattr.value, r.xattr.isSmall = f.smallXattrs.find(withValues, r.call.Name)
	if !r.xattr.isSmall && f.largeXattrs > 0 {
		r.xattr.length = r.get(r.key(field.LargeXattrs, f.inode, r.call.Name))
	}
}

// theFeed looks for the subject's feed of the caller's class.
func theFeed(r *request) { r.watch = r.live.Watches.At(r.epoch, r.watchKey()) }

// theRivalLock looks for the lowest lock on the subject that conflicts with the wanted one.
func theRivalLock(r *request) {
	wanted := r.wantedLease()
	locks := r.live.Locks.At(r.epoch, r.subject.inode)
	// Locks are all in memory, so a plan has nothing to fetch for them.
	for i := 0; i < locks.Len() && !r.planning; i++ {
		other := r.live.Leases.At(r.epoch, locks.At(i))
		overlaps := other.Space == wanted.Space && other.Start < wanted.End() && wanted.Start < other.End()
		excludes := other.Session != wanted.Session && (other.Mode == meta.Exclusive || wanted.Mode == meta.Exclusive)
		if overlaps && excludes && !r.isDead(other) {
			r.lease = numberedLease{locks.At(i), other}
			return
		}
	}
}
