package rules

import (
	"cmp"
	"slices"
	"sync"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/meta"
)

// directory is the way into a directory: what a request needs to know of it and of those above it.
// Making and removing entries changes none of that, and nothing here changes once it is made.
type directory struct {
	// up is nil for the root, for an orphan, and where a near way is cut off. parent is 0 for the first two.
	up     *directory
	parent uint64
	name   string
	depth  int
	traits
	isOrphan bool

	// These describe the whole way, with this directory.

	// top is the directory on it that is in the root, or 0.
	top uint64
	// restricted is the deepest that not everybody may search, or nil.
	restricted *directory
	vault      *vault
	held       bool
	holdNumber uint64

	// One that a plan found was true at asOf, and marks has the slot of each directory on its way.
	asOf  live.Epoch
	marks []slot
}

// traits is what a directory's own node adds to the way into it.
type traits struct {
	inode uint64
	ownership
	defaults defaults
	// ownVault is nil unless the directory is a vault.
	ownVault      *vault
	hasHold       bool
	ownHoldNumber uint64
}

type vault struct {
	inode uint64
	vaultTerms
}

func (n *node) traits() traits {
	t := traits{inode: n.inode, ownership: n.ownership, defaults: n.defaults, hasHold: n.holds.count > 0, ownHoldNumber: n.holdNumber}
	if n.isVault {
		t.ownVault = &vault{n.inode, n.terms}
	}
	return t
}

func traitsOf(value []byte) traits {
	var n node
	n.decode(value)
	return n.traits()
}

// describe makes the way into a directory. It keeps name.
func describe(up *directory, name string, own traits) *directory {
	d := &directory{traits: own}
	d.hang(up, name)
	return d
}

// hang completes a way that has only its own traits.
func (d *directory) hang(up *directory, name string) {
	own := &d.traits
	d.up, d.name = up, name
	d.vault, d.held, d.holdNumber = own.ownVault, own.hasHold, own.ownHoldNumber
	if up != nil {
		d.parent = up.inode
		d.depth = up.depth + 1
		d.top = cmp.Or(up.top, own.inode)
		d.restricted = up.restricted
		d.vault = cmp.Or(d.vault, up.vault)
		d.held = d.held || up.held
		d.holdNumber = max(d.holdNumber, up.holdNumber)
	}
	if !own.grantsAll(toSearch) {
		d.restricted = d
	}
}

func (d *directory) place() place { return place{d.parent, d.name} }

// searchable reports whether a user may search each directory of the way, from a depth on. A nil way is empty.
func (d *directory) searchable(user *meta.User, fromDepth int) bool {
	for ; d != nil && d.restricted != nil && d.restricted.depth >= fromDepth; d = d.restricted.up {
		if !d.restricted.grants(user, toSearch) {
			return false
		}
	}
	return true
}

// first returns the root, or the directory at which a near way is cut off.
func (d *directory) first() *directory {
	for d.up != nil {
		d = d.up
	}
	return d
}

func (d *directory) passes(inode uint64) bool {
	for ; d != nil; d = d.up {
		if d.inode == inode {
			return true
		}
	}
	return false
}

// trail is where the first bytes of a path lead, all of which are the names of directories. It has none if to is nil.
type trail struct {
	bytes int
	to    *directory
}

// ways is those that a plan has found. Their memory is reused once it is released, and their names may be its calls'.
type ways struct {
	// shelves have so many directories in use.
	shelves []*[shelfDirectories]directory
	used    int
	marks   []slot
	// root and byNumber have those that were asked for by number.
	root     *directory
	byNumber map[uint64]*directory
}

const shelfDirectories = 64

// spareShelves are shared by all plans, so that those in use are few and in the processor's caches.
var spareShelves = sync.Pool{New: func() any { return new([shelfDirectories]directory) }}

// add returns a zero directory.
func (w *ways) add() *directory {
	if w.used == len(w.shelves)*shelfDirectories {
		w.shelves = append(w.shelves, spareShelves.Get().(*[shelfDirectories]directory))
	}
	d := &w.shelves[w.used/shelfDirectories][w.used%shelfDirectories]
	w.used++
	*d = directory{}
	return d
}

func (w *ways) numbered(inode uint64) *directory {
	if inode == meta.Root {
		return w.root
	}
	return w.byNumber[inode]
}

func (w *ways) keep(inode uint64, d *directory) {
	if inode == meta.Root {
		w.root = d
	} else {
		w.byNumber[inode] = d
	}
}

// mark returns the slots of a way and one more. They are copied only if others have been added since.
func (w *ways) mark(above []slot, own slot) []slot {
	if len(above) > 0 && &above[len(above)-1] != &w.marks[len(w.marks)-1] {
		w.marks = append(w.marks, above...)
	}
	w.marks = append(w.marks, own)
	return w.marks[len(w.marks)-len(above)-1:]
}

func (w *ways) reset() {
	for _, shelf := range w.shelves {
		spareShelves.Put(shelf)
	}
	clear(w.shelves)
	clear(w.byNumber)
	*w = ways{shelves: w.shelves[:0], marks: w.marks[:0], byNumber: w.byNumber}
}

// expectMove also passes on a directory that is itself only expected at the source.
func expectMove(r *request) {
	f := &r.subject
	if f.isDirectory() {
		r.atlas.expect(r.target.place, f.inode)
	}
	if f.exists() {
		return
	}
	d, _ := r.directoryByNumber(r.atlas.expectedAt(f.place))
	if d != nil {
		r.atlas.expect(r.target.place, d.inode)
	}
}

// extend makes the way into a directory.
func (r *request) extend(up *directory, name string, own traits) *directory {
	d := r.newDirectory()
	d.traits = own
	return r.hang(d, up, name)
}

// extendBy is extend for a directory of the atlas.
func (r *request) extendBy(up *directory, name string, known entry) *directory {
	d := r.newDirectory()
	known.fill(&d.traits)
	return r.hang(d, up, name)
}

func (r *request) newDirectory() *directory {
	if !r.sharesPlan {
		return r.ways.add()
	}
	return new(directory)
}

// hang also lets a plan's way be checked later, by the atlas.
func (r *request) hang(d, up *directory, name string) *directory {
	d.hang(up, name)
	if !r.planning {
		return d
	}
	d.asOf = r.epoch
	if up != nil {
		d.marks = up.marks
	}
	d.marks = r.ways.mark(d.marks, r.atlas.slotOf(d.inode))
	return d
}

// knownAt returns the atlas's entry, or nil. A plan renews one that would soon go.
func (r *request) knownAt(at place) entry {
	known, fades := r.atlas.at(at, r.epoch)
	if fades && r.planning {
		var own traits
		known.fill(&own)
		r.atlas.add(at, own, known.node(), r.epoch)
	}
	return known
}

// subdirectory returns nil if there is none of that name. The root is the nameless subdirectory of nil.
func (r *request) subdirectory(up *directory, name string) *directory {
	at := place{name: name}
	if up != nil {
		at.parent = up.inode
	}
	known := r.knownAt(at)
	if known != nil {
		return r.extendBy(up, name, known)
	}
	value := r.get(r.key(field.Directories, at.parent, name))
	if value == nil {
		return nil
	}
	own := traitsOf(value)
	if r.planning {
		r.atlas.add(at, own, value, r.epoch)
	}
	return r.extend(up, name, own)
}

// placeOf returns the zero place unless the number is that of a directory below the root. The entry may be nil.
func (r *request) placeOf(inode uint64) (place, entry) {
	known := r.atlas.numbered(inode, r.epoch)
	if known != nil {
		return known.place(), known
	}
	value := field.Reader(r.get(r.key(field.Parents, inode, "")))
	return place{value.Uint(), value.Rest()}, nil
}

// plannedWay returns nil unless the plan has found a directory by its number, and its way still holds.
func (r *request) plannedWay(inode uint64) *directory {
	d := r.ways.numbered(inode)
	if d == nil || !r.atlas.holds(d, r.epoch) {
		return nil
	}
	return d
}

// directoryByNumber returns nil if no directory with a place has the number. It gives up, with tooDeep, on one that is deeper than any request may go.
func (r *request) directoryByNumber(inode uint64) (d *directory, tooDeep bool) {
	d = r.plannedWay(inode)
	if d != nil {
		return d, false
	}
	d, tooDeep = r.climbFrom(inode, meta.MaxSteps)
	if d != nil && r.planning {
		r.ways.keep(inode, d)
	}
	return d, tooDeep
}

func (r *request) climbFrom(inode uint64, mostSteps int) (d *directory, tooDeep bool) {
	if inode == meta.Root {
		return r.subdirectory(nil, ""), false
	}
	at, known := r.placeOf(inode)
	if at.parent == 0 || mostSteps == 0 {
		return nil, at.parent != 0
	}
	up, tooDeep := r.climbFrom(at.parent, mostSteps-1)
	switch {
	case up == nil:
		return nil, tooDeep
	case known != nil:
		return r.extendBy(up, at.name, known), false
	}
	return r.subdirectory(up, at.name), false
}

// nearWay returns the last MaxSteps directories of the way into one (§11), or nil for the number 0.
func (r *request) nearWay(inode uint64) *directory {
	if inode == 0 {
		return nil
	}
	way, tooDeep := r.directoryByNumber(inode)
	if tooDeep || way != nil && way.depth >= meta.MaxSteps {
		return r.endOfWay(inode)
	}
	return way
}

// endOfWay returns the last MaxSteps directories of a longer way, as if the first of them were the root (§11).
// That is no true way, so no plan keeps it. A plan gets nil until it has fetched them all.
func (r *request) endOfWay(inode uint64) (d *directory) {
	places := make([]place, meta.MaxSteps)
	for i := range places {
		places[i], _ = r.placeOf(inode)
		inode = places[i].parent
		if inode == 0 {
			return nil
		}
	}
	isWhole := true
	for _, at := range slices.Backward(places) {
		value := r.get(r.key(field.Directories, at.parent, at.name))
		if value == nil {
			isWhole = false
			continue
		}
		d = describe(d, at.name, traitsOf(value))
		if d.up == nil {
			d.parent = at.parent
		}
	}
	if !isWhole {
		return nil
	}
	return d
}
