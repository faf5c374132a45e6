package rules

import (
	"cmp"
	"slices"
	"strings"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

// search follows one path or handle (§5). It stands in the last directory of way, or else, if it has
// a leaf, on that: a file in that directory, or an orphan. After a refusal it stands nowhere.
type search struct {
	*request
	way             way
	leaf            *inode
	steps, symlinks int
	// limit lacks what the components of uncounted add to it. Few searches come near enough to need that.
	limit     int
	uncounted string
}

func (r *request) newSearch(path string) search {
	s := search{request: r, limit: meta.MaxSteps}
	if !r.heavy {
		s.limit = meta.LightSteps
		s.uncounted = path
	}
	if r.waysUsed < len(r.spare.ways) {
		s.way = r.spare.ways[r.waysUsed][:0]
		r.waysUsed++
	}
	return s
}

func (s *search) isTooFar(steps int) bool {
	if steps > s.limit {
		s.limit = min(s.limit+countComponents(s.uncounted), meta.MaxSteps)
		s.uncounted = ""
	}
	return steps > s.limit
}

func (r *request) tooMuchWork() meta.Code {
	if r.heavy {
		return meta.Loop
	}
	return meta.NeedsHeavy
}

// cut returns the first component of a path that has no leading slash, and such a path for the rest.
func cut(path string) (component, rest string) {
	component, rest, _ = strings.Cut(path, "/")
	return component, trimSlashes(rest)
}

func trimSlashes(path string) string {
	for path != "" && path[0] == '/' {
		path = path[1:]
	}
	return path
}

func countComponents(path string) (count int) {
	for rest := trimSlashes(path); rest != ""; count++ {
		_, rest = cut(rest)
	}
	return count
}

func hasComponent(path string) bool { return trimSlashes(path) != "" }

// cutLast returns the components of a path but for the last, and the last.
func cutLast(path string) (leading, last string) {
	path = strings.TrimRight(path, "/")
	at := afterLastSlash(path)
	return trimSlashes(path[:at]), path[at:]
}

// afterLastSlash returns 0 if there is none. Searching forward takes many bytes at a time and searching backward one, so it goes back in long strides.
func afterLastSlash(path string) (after int) {
	const stride = 32
	for end := len(path); end > 0 && after == 0; end -= stride {
		for from := max(end-stride, 0); ; from = after {
			found := strings.IndexByte(path[from:end], '/')
			if found < 0 {
				break
			}
			after = from + found + 1
		}
	}
	return after
}

// bearings is what an inode's number says of it. At most one flag is set.
type bearings struct {
	at layout.Place
	// node is an orphan's node, or a file's entry if that has been read.
	node                                   []byte
	isMissing, isOrphan, isDirectory, lost bool
}

// takeBearings finds a place for an inode. If it is a file that is not at the hint, it is lost, and has its first backlink.
func (r *request) takeBearings(number uint64, hint layout.Place) bearings {
	if number == meta.Root {
		return bearings{isDirectory: true}
	}
	if hint.Directory != 0 {
		entry := r.Get(layout.Entries.Named(hint.Directory, hint.Name))
		if entry != nil && layout.InodeOf(entry) == number {
			return bearings{at: hint, node: entry}
		}
	}
	// At most one of these exists. A number with no hint is usually a directory's, and one whose hint failed an orphan's.
	tables := [...]layout.Table{layout.Parents, layout.Orphans}
	if hint.Directory != 0 {
		slices.Reverse(tables[:])
	}
	for _, table := range tables {
		value := r.Get(table.Of(number))
		switch {
		case value == nil:
		case table == layout.Orphans:
			return bearings{node: value, isOrphan: true}
		default:
			return bearings{at: layout.ParsePlace(value), isDirectory: true}
		}
	}
	backlink := r.Scan(layout.Backlinks.Of(number), 1)
	if !backlink.Valid() {
		return bearings{isMissing: true}
	}
	return bearings{at: layout.Place{Directory: backlink.Key.Minor, Name: backlink.Key.Name()}, lost: true}
}

func (b bearings) isShort() bool { return strings.HasSuffix(b.at.Name, "/") }

// nodeAt returns the node of a file or orphan whose bearings are not short.
func (r *request) nodeAt(b bearings) []byte {
	if b.node == nil {
		b.node = r.Must(layout.Entries.Named(b.at.Directory, b.at.Name))
	}
	return r.behind(b.node)
}

// climb makes the search's way the way into a directory, or refuses one that is too deep. Directory 0 has the empty way.
func (s *search) climb(into uint64) {
	reached := !s.refused() && s.tryClimb(into)
	s.refuse(s.tooMuchWork(), !reached)
}

// wayInto returns the way into a directory, or nil if it is longer than a limit. It needs no permission, and refuses nothing.
func (r *request) wayInto(directory uint64, limit int) way {
	s := search{request: r, limit: limit}
	reached := s.tryClimb(directory)
	if !reached {
		return nil
	}
	return s.way
}

// anyWayInto returns the way into a directory at any depth. Of one that is longer than MaxSteps it has only the near way (§11),
// and before that the bare number of the directory above, which stands where the root would.
func (r *request) anyWayInto(directory uint64) way {
	whole := r.wayInto(directory, meta.MaxSteps)
	if whole != nil {
		return whole
	}
	s := search{request: r}
	for range meta.MaxSteps {
		at := layout.ParsePlace(s.Must(layout.Parents.Of(directory)))
		s.descend(at)
		directory = at.Directory
	}
	var above ancestor
	above.Inode = directory
	s.way = append(s.way, above)
	slices.Reverse(s.way)
	return s.way
}

func (s *search) tryClimb(into uint64) (reached bool) {
	if into == 0 {
		return true
	}
	trail := s.Trail(into, "")
	if trail != nil && !s.isTooFar(trail.Len()) {
		s.take(trail)
		return true
	}
	for directory := into; directory != 0; {
		if s.isTooFar(len(s.way) + 1) {
			return false
		}
		var at layout.Place
		if directory != meta.Root {
			at = layout.ParsePlace(s.Must(layout.Parents.Of(directory)))
		}
		s.descend(at)
		directory = at.Directory
	}
	slices.Reverse(s.way)
	s.steps = len(s.way)
	s.leaveTrail(into, "", 0)
	return true
}

func (s *search) take(trail *txn.Trail) {
	depth := len(s.way)
	s.way = slices.Grow(s.way, trail.Len())[:depth+trail.Len()]
	for i := range trail.Len() {
		trail.Load(i, &s.way[depth+i].Waypoint)
		s.way[depth+i].isRecent = false
		s.way[depth+i].isUnwatched = false
	}
	s.steps += trail.Len()
}

// leaveTrail offers the way from a depth on.
func (s *search) leaveTrail(directory uint64, path string, depth int) {
	s.LeaveTrail(directory, path, s.way[:depth].directory(), len(s.way)-depth, func(i int) *txn.Waypoint { return &s.way[depth+i].Waypoint })
}

// cross is walk for the components that lead to a path's last. If a trail shows that nothing would be refused, it takes that instead.
func (s *search) cross(path string) {
	if path == "" || s.leaf != nil || s.refused() {
		s.walk(path, true)
		return
	}
	from := s.way.directory()
	depth := len(s.way)
	steps := s.steps
	trail := s.Trail(from, path)
	if trail != nil {
		s.take(trail)
	}
	if trail != nil && !s.isTooFar(s.steps) && s.maySearch(s.way[depth-1:len(s.way)-1]) {
		return
	}
	s.way = s.way[:depth]
	s.steps = steps
	s.walk(path, true)
	// A step that does not descend leaves the way shorter than the count.
	onlyDescended := s.leaf == nil && s.symlinks == 0 && len(s.way)-depth == s.steps-steps
	if onlyDescended && !s.refused() {
		s.leaveTrail(from, path, depth)
	}
}

func (r *request) maySearch(w way) bool {
	for i := range w {
		if !r.may(toSearch, w[i].Access) {
			return false
		}
	}
	return true
}

// descend adds to the way a directory that must exist.
func (s *search) descend(at layout.Place) {
	value := s.GetShape(layout.Directories.Named(at.Directory, at.Name))
	s.Expect(value != nil)
	s.way = append(s.way, newAncestor(at.Name, value))
}

// standOn ends a climb to the directory of an inode's place.
func (s *search) standOn(b bearings) {
	if b.isDirectory {
		s.descend(b.at)
	} else {
		s.leaf = s.newInode(s.nodeAt(b), place{s.way, b.at.Name})
	}
}

// start is "The start".
func (r *request) start(at uint64, hint layout.Place, path string) search {
	s := r.newSearch(path)
	at = cmp.Or(at, meta.Root)
	// A hint with no path is for a file, which has no trail.
	mayBeDirectory := hint.Directory == 0 || hasComponent(path)
	resumed := mayBeDirectory && s.resume(at)
	if resumed {
		return s
	}
	b := r.takeBearings(at, hint)
	r.refuse(meta.NotFound, b.isMissing)
	if r.refused() {
		return s
	}
	if b.isOrphan {
		s.standOn(b)
		r.refuseUnheld(at)
		r.refuse(meta.NotDirectory, hasComponent(path) && !s.leaf.IsDirectory())
		r.refuse(meta.AccessDenied, !r.Caller.Admin && !r.owns(s.leaf.Access))
		return s
	}
	r.refuse(meta.NotDirectory, hasComponent(path) && !b.isDirectory)
	s.climb(b.at.Directory)
	if r.refused() {
		return s
	}
	barred := !r.Caller.Admin && !r.maySearch(s.way)
	if !b.isShort() {
		s.standOn(b)
		r.refuse(meta.PlaceNeeded, barred && b.lost && s.leaf.Links > 1)
	}
	r.refuse(meta.AccessDenied, barred)
	r.refuse(meta.PlaceNeeded, b.isShort())
	if b.isDirectory && !r.refused() {
		s.leaveTrail(at, "", 0)
	}
	return s
}

// refuseUnheld has the rows of the start that are about an orphan's holders (§5).
func (r *request) refuseUnheld(orphan uint64) {
	next := func(holder uint64) uint64 { return layout.ParseUint(r.Get(layout.Holders.Pair(orphan, holder))) }
	allEnded := true
	holders := 0
	// A light request has to count them, and a heavy one only until it finds one that has not ended.
	for holder := next(0); holder != 0 && !r.refused() && (allEnded || !r.heavy); holder = next(holder) {
		holders++
		r.refuse(meta.NeedsHeavy, !r.heavy && holders > meta.LightHolders)
		if holders > meta.HeavyHolders {
			return
		}
		allEnded = allEnded && r.hasEnded(holder)
	}
	r.refuse(meta.NotFound, allEnded)
}

// resume starts the search in a directory, if a trail leads there and nothing would be refused.
func (s *search) resume(directory uint64) (resumed bool) {
	trail := s.Trail(directory, "")
	if trail == nil {
		return false
	}
	s.take(trail)
	s.steps--
	if !s.isTooFar(s.steps) && (s.Caller.Admin || s.maySearch(s.way[:s.steps])) {
		return true
	}
	s.way = s.way[:0]
	s.steps = 0
	return false
}

// approach has the refusals of a step that come before its entry is looked for.
func (s *search) approach(component string) {
	s.steps++
	s.refuse(s.tooMuchWork(), s.isTooFar(s.steps))
	if s.leaf == nil {
		s.refuse(meta.Loop, s.isAstrayAtRoot())
		s.refuse(meta.AccessDenied, !s.may(toSearch, s.way.last().Access))
	} else {
		s.refuse(meta.NotDirectory, !s.leaf.IsDirectory())
		s.refuse(meta.AccessDenied, !s.may(toSearch, s.leaf.Access))
	}
	s.refuse(meta.NameTooLong, len(component) > meta.MaxName)
}

// walk steps through a path. If continues is set, the caller has another component to come.
func (s *search) walk(path string, continues bool) {
	for rest := trimSlashes(path); rest != "" && !s.refused(); {
		var component string
		component, rest = cut(rest)
		s.step(component, continues || rest != "")
	}
}

func (s *search) step(component string, continues bool) {
	s.approach(component)
	s.refuse(meta.NotFound, s.leaf != nil && component != ".")
	if s.refused() || component == "." {
		return
	}
	if component == ".." {
		s.way = s.way[:max(len(s.way)-1, 1)]
		return
	}
	directory, file := s.lookUp(component, continues)
	switch {
	case directory != nil:
		s.way = append(s.way, newAncestor(component, directory))
		return
	case file == nil:
		s.refuse(meta.NotFound, true)
		return
	}
	found := s.newInode(s.behind(file), place{s.way, component})
	if found.Type == meta.TypeSymlink && (continues || s.has(meta.Follow)) {
		s.follow(found, continues)
	} else {
		s.leaf = found
	}
}

// lookUp returns the shape of the subdirectory of a name, or else its other entry, which counts only then. It tries the likelier table first.
func (s *search) lookUp(name string, continues bool) (directory, file []byte) {
	in := s.way.directory()
	if continues || s.Op == meta.OpList || s.Op == meta.OpRmdir {
		key := layout.Directories.Named(in, name)
		directory = s.GetShape(key)
		if directory != nil {
			return directory, nil
		}
		if continues && !s.Op.IsRead() {
			directory = s.Foresee(key)
		}
		// A second run will need this, should a directory that was foreseen not arrive in time.
		return directory, s.Get(layout.Entries.Named(in, name))
	}
	// A bulk deposit mostly fills directories that were empty at the last checkpoint.
	if s.way.last().hadNoFiles() {
		s.Vacant(layout.Entries.Named(in, name))
	}
	file = s.Get(layout.Entries.Named(in, name))
	if file != nil {
		return nil, file
	}
	return s.GetShape(layout.Directories.Named(in, name)), nil
}

func (s *search) follow(link *inode, continues bool) {
	s.refuse(meta.Loop, s.has(meta.NoSymlinks))
	s.refuse(meta.NeedsHeavy, !s.heavy && s.symlinks == meta.LightSymlinks)
	s.refuse(meta.Loop, s.symlinks == meta.HeavySymlinks)
	if s.isPlanted(link) {
		s.refuse(meta.Loop, len(s.way) == 1 && s.has(meta.Direct))
		s.refuse(meta.AccessDenied, true)
	}
	s.symlinks++
	target := string(link.Target)
	if strings.HasPrefix(target, "/") {
		s.way = s.way[:1]
	}
	s.walk(target, continues)
}

// isPlanted reports whether a stranger may have put a symlink in the caller's path.
func (r *request) isPlanted(link *inode) bool {
	const openToAll = sticky | othersWrite
	directory := link.way.last().Access
	return directory.Mode&openToAll == openToAll && link.UID != r.Caller.UID && link.UID != directory.UID
}

// isAstrayAtRoot reports whether a path that must stay in its cell stands in the root after a symlink.
func (s *search) isAstrayAtRoot() bool {
	return s.symlinks > 0 && s.leaf == nil && len(s.way) == 1 && s.has(meta.Direct)
}

// found returns the inode on which the search stands, or nil after a refusal.
func (s *search) found() *inode {
	switch {
	case s.refused():
		return nil
	case s.leaf != nil:
		return s.leaf
	}
	return s.newInode(s.Must(s.way.key()), place{s.way[:len(s.way)-1], s.way.last().Name})
}

func (r *request) hint() layout.Place { return layout.Place{Directory: r.HintAt, Name: r.HintName} }

// subject returns the request's subject, or refuses and returns nil.
func (r *request) subject() *inode {
	if r.Handle != 0 {
		return r.subjectOfHandle()
	}
	s := r.start(r.At, r.hint(), r.Path)
	leading, last := cutLast(r.Path)
	s.cross(leading)
	s.walk(last, false)
	r.refuse(meta.Loop, s.isAstrayAtRoot())
	return s.found()
}

func (r *request) subjectOfHandle() *inode {
	// A write that has a session has been admitted.
	if r.Op.IsRead() || r.Session == 0 {
		r.ownSession()
	}
	value := r.Get(layout.Handles.Pair(r.Session, r.Handle))
	r.refuse(meta.BadHandle, value == nil)
	if r.refused() {
		return nil
	}
	handle := layout.ParseHandle(value)
	b := r.takeBearings(handle.Inode, handle.Place)
	r.Expect(!b.isMissing)
	s := r.newSearch("")
	s.climb(b.at.Directory)
	if r.refused() {
		return nil
	}
	s.standOn(b)
	subject := s.found()
	subject.handle = handle.Access
	return subject
}

// guardedSubject is subject followed by its guard.
func (r *request) guardedSubject() *inode {
	subject := r.subject()
	if subject == nil {
		return nil
	}
	if r.audited {
		r.noteFound(topicOf(subject))
	}
	r.guard(&subject.Node)
	if r.refused() {
		return nil
	}
	return subject
}

func (r *request) guard(node *layout.Node) {
	r.refuse(meta.VersionMismatch, r.IfInode != 0 && r.IfInode != node.Inode || r.IfVersion != 0 && r.IfVersion != node.Version)
}

// locate returns the place that a path names, and its inode or nil. After a refusal neither means anything.
func (r *request) locate(at uint64, hint layout.Place, path string) (place, *inode) {
	r.refuse(meta.Invalid, !hasComponent(path))
	if r.refused() {
		return place{}, nil
	}
	leading, name := cutLast(path)
	s := r.start(at, hint, path)
	s.cross(leading)
	if r.refused() {
		return place{}, nil
	}
	s.approach(name)
	r.refuse(meta.Invalid, name == "." || name == "..")
	r.refuse(meta.NotFound, s.leaf != nil)
	if r.refused() {
		return place{}, nil
	}
	found := place{s.way, name}
	r.recentNode(s.way)
	directory, entry := s.lookUp(name, false)
	if directory != nil {
		entry = r.Must(layout.Directories.Named(s.way.directory(), name))
	}
	if entry == nil {
		return found, nil
	}
	return found, s.newInode(r.behind(entry), found)
}
