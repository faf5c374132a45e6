package model

import (
	"slices"
	"strings"

	"ledgerline/meta"
)

// place is a name in a directory. The zero place is that of the root and of orphans.
type place struct {
	directory *inode
	name      string
}

// inode is a node together with the place by which it came (§4). It is a copy, made
// when it was found, so it goes on showing the state before the write.
type inode struct {
	node
	place
}

// way lists the directories from the root down to that of the place.
func (p place) way() (way []*inode) {
	for d := p.directory; d != nil; d = d.directory {
		way = append(way, d)
	}
	slices.Reverse(way)
	return way
}

// nearWay is the last MaxSteps directories of the way. Only the purge and Pin come by a longer one.
func (p place) nearWay() []*inode {
	way := p.way()
	return way[max(0, len(way)-meta.MaxSteps):]
}

func (p place) depth() (depth int) {
	for d := p.directory; d != nil; d = d.directory {
		depth++
	}
	return depth
}

// inside is a place in a directory, for questions whose answer is the same for all of them.
func (i *inode) inside() place { return place{directory: i} }

func (i *inode) isOrphan() bool { return i.directory == nil && i.number != meta.Root }

// entry returns the inode at a place, or nil.
func (s *state) entry(p place) *inode {
	value, found := s.records.Get(key(directoryTable, p.directory.number) + p.name)
	if !found {
		value, found = s.records.Get(key(entryTable, p.directory.number) + p.name)
	}
	if !found {
		return nil
	}
	if number, isStub := decodeStub(value); isStub {
		value = s.need(key(sharedTable, number))
	}
	return &inode{decodeNode(value), p}
}

// inode finds an inode by its number, or returns nil. A file comes by its first backlink.
func (s *state) inode(number uint64) *inode {
	if number == meta.Root {
		return &inode{node: decodeNode(s.need(rootKey))}
	}
	if value, found := s.records.Get(key(orphanTable, number)); found {
		return &inode{node: decodeNode(value)}
	}
	if value, found := s.records.Get(key(parentTable, number)); found {
		d := decoder(value)
		directory := s.inode(d.uint())
		return s.entry(place{directory, d.rest()})
	}
	for backlink := range s.scan(key(backlinkTable, number)) {
		return s.byBacklink(backlink)
	}
	return nil
}

// byBacklink returns a file by the place of one of its backlinks. For a short one
// it searches the directory, which the text never asks of a variant.
func (s *state) byBacklink(backlink string) *inode {
	directory := s.inode(numberIn(backlink, 1))
	name, isShort := strings.CutSuffix(nameIn(backlink, 2), "/")
	if !isShort {
		return s.entry(place{directory, name})
	}
	for k := range s.scan(key(entryTable, directory.number) + name) {
		file := s.entry(place{directory, nameIn(k, 1)})
		if file.number == numberIn(backlink, 0) {
			return file
		}
	}
	return nil
}

// byPlace returns a file by the place given if its entry is there, and otherwise nil.
func (s *state) byPlace(file, directory uint64, name string) *inode {
	if !s.has(key(entryTable, directory) + name) {
		return nil
	}
	found := s.entry(place{s.inode(directory), name})
	if found.number != file {
		return nil
	}
	return found
}

func components(path string) []string {
	return strings.FieldsFunc(path, func(c rune) bool { return c == '/' })
}

// search is one path, or one handle, on its way to an inode (§5).
type search struct {
	*request
	current   *inode
	remaining []string
	steps     int
	limit     int
	symlinks  int
}

func (r *request) newSearch(path string) *search {
	s := &search{request: r, remaining: components(path), limit: meta.MaxSteps}
	if r.isLight() {
		s.limit = min(meta.LightSteps+len(s.remaining), meta.MaxSteps)
	}
	return s
}

// count adds steps, and refuses if that is too far.
func (s *search) count(steps int) meta.Code {
	s.steps += steps
	switch {
	case s.steps <= s.limit:
		return meta.OK
	case s.isLight():
		return meta.NeedsHeavy
	}
	return meta.Loop
}

func (s *search) start(at uint64) meta.Code {
	s.current = s.inode(max(at, meta.Root))
	switch {
	case s.current == nil:
		return meta.NotFound
	case s.checkHolders(s.current) != meta.OK:
		return s.checkHolders(s.current)
	case !s.current.isDirectory() && len(s.remaining) > 0:
		return meta.NotDirectory
	case s.current.isOrphan() && !s.Caller.Admin && !s.owns(s.current):
		return meta.AccessDenied
	}
	hinted := s.byPlace(at, s.HintAt, s.HintName)
	if hinted != nil {
		s.current = hinted
	}
	code := s.count(s.current.depth())
	if code != meta.OK {
		return code
	}
	closed := func(directory *inode) bool { return !s.may(searchBit, directory) }
	barred := !s.Caller.Admin && slices.ContainsFunc(s.current.way(), closed)
	switch {
	case barred && hinted == nil && s.current.links > 1:
		return meta.PlaceNeeded
	case barred:
		return meta.AccessDenied
	case hinted == nil && s.current.prefix != 0:
		return meta.PlaceNeeded
	}
	return meta.OK
}

// next takes the next component, with the first four refusals of a step.
func (s *search) next() (component string, code meta.Code) {
	component = s.remaining[0]
	s.remaining = s.remaining[1:]
	code = s.count(1)
	switch {
	case code != meta.OK:
		return "", code
	case s.isLedToRoot():
		return "", meta.Loop
	case !s.current.isDirectory():
		return "", meta.NotDirectory
	case !s.may(searchBit, s.current):
		return "", meta.AccessDenied
	case len(component) > meta.MaxName:
		return "", meta.NameTooLong
	}
	return component, meta.OK
}

func (s *search) isLedToRoot() bool {
	return s.flag(meta.Direct) && s.symlinks > 0 && s.current.number == meta.Root
}

func (s *search) step() meta.Code {
	component, code := s.next()
	switch {
	case code != meta.OK:
		return code
	case component == "." || component == ".." && s.current.number == meta.Root:
		return meta.OK
	case component == ".." && s.current.isOrphan():
		return meta.NotFound
	case component == "..":
		s.current = s.current.directory
		return meta.OK
	}
	found := s.entry(place{s.current, component})
	switch {
	case found == nil:
		return meta.NotFound
	case found.kind == meta.TypeSymlink && (len(s.remaining) > 0 || s.flag(meta.Follow)):
		return s.follow(found)
	}
	s.current = found
	return meta.OK
}

func (s *search) follow(link *inode) meta.Code {
	switch {
	case s.flag(meta.NoSymlinks):
		return meta.Loop
	case s.isLight() && s.symlinks == meta.LightSymlinks:
		return meta.NeedsHeavy
	case s.symlinks == meta.HeavySymlinks:
		return meta.Loop
	case s.isPlanted(link) && s.flag(meta.Direct) && s.current.number == meta.Root:
		return meta.Loop // it may be a forward
	case s.isPlanted(link):
		return meta.AccessDenied
	}
	s.symlinks++
	s.remaining = append(components(link.target), s.remaining...)
	if strings.HasPrefix(link.target, "/") {
		s.current = s.inode(meta.Root)
	}
	return meta.OK
}

// walk starts, and steps until so many components remain.
func (s *search) walk(at uint64, remain int) meta.Code {
	code := s.start(at)
	for code == meta.OK && len(s.remaining) > remain {
		code = s.step()
	}
	return code
}

func (r *request) locate(at uint64, path string) (place, meta.Code) {
	s := r.newSearch(path)
	if len(s.remaining) == 0 {
		return place{}, meta.Invalid
	}
	code := s.walk(at, 1)
	if code != meta.OK {
		return place{}, code
	}
	name, code := s.next()
	switch {
	case code != meta.OK:
		return place{}, code
	case name == "." || name == "..":
		return place{}, meta.Invalid
	case s.current.isOrphan():
		return place{}, meta.NotFound
	}
	return place{s.current, name}, meta.OK
}

func (r *request) subject() (*inode, meta.Code) {
	if r.Handle == 0 {
		s := r.newSearch(r.Path)
		code := s.walk(r.At, 0)
		if code == meta.OK && s.isLedToRoot() {
			code = meta.Loop
		}
		return s.current, code
	}
	code := r.checkSession()
	if code != meta.OK {
		return nil, code
	}
	h, found := r.handle(r.Session, r.Handle)
	if !found {
		return nil, meta.BadHandle
	}
	subject := r.byPlace(h.inode, h.directory, h.name)
	if subject == nil {
		subject = r.inode(h.inode)
	}
	return subject, r.newSearch("").count(subject.depth())
}

// guarded is the two refusals "Subject. Guard it."
func (r *request) guarded() (*inode, meta.Code) {
	subject, code := r.subject()
	if code == meta.OK && r.guardFails(subject) {
		return nil, meta.VersionMismatch
	}
	return subject, code
}

func (r *request) guardFails(i *inode) bool {
	return r.IfInode != 0 && r.IfInode != i.number || r.IfVersion != 0 && r.IfVersion != i.version
}
