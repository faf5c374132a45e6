package rules

import (
	"cmp"
	"hash/maphash"
	"slices"
	"strings"
	"sync/atomic"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/internal/variant/isam/live"
	"ledgerline/internal/variant/isam/warm"
	"ledgerline/meta"
)

// directory is the way into a directory: what a request needs to know of it and of those above it.
// Making and removing entries changes none of that, and nothing here changes once it is made.
type directory struct {
	// up is nil for the root, for an orphan, and where a near way is cut off. Only then is cutFrom the parent's number, and not 0.
	up      *directory
	cutFrom uint64
	name    string
	depth   int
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

	// One in the atlas was true at asOf, and marks has the slot of each directory on its way.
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

// describe makes the way into a directory. It keeps name.
func describe(up *directory, name string, own traits) *directory {
	d := &directory{up: up, name: name, traits: own, vault: own.ownVault, held: own.hasHold, holdNumber: own.ownHoldNumber}
	if up != nil {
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
	return d
}

func (d *directory) place() place {
	if d.up == nil {
		return place{d.cutFrom, d.name}
	}
	return place{d.up.inode, d.name}
}

// searchable reports whether a user may search each directory of the way, from a depth on. A nil way is empty.
func (d *directory) searchable(user *meta.User, fromDepth int) bool {
	for ; d != nil && d.restricted != nil && d.restricted.depth >= fromDepth; d = d.restricted.up {
		if !d.restricted.grants(user, toSearch) {
			return false
		}
	}
	return true
}

func (d *directory) passes(inode uint64) bool {
	for ; d != nil; d = d.up {
		if d.inode == inode {
			return true
		}
	}
	return false
}

// trail is where some plain names lead from a directory.
type trail struct {
	from uint64
	// path ends with a slash.
	path string
	to   *directory
}

// slot is shared by the directories whose numbers hash alike.
type slot uint16

// atlas remembers ways by number, place and path, so that a deep path costs little more than a shallow one. Only plans add to it.
//
// A write that moves, removes or changes a directory first notes its epoch in that directory's slot.
// So a way holds at every epoch from its asOf on, unless one of its slots has a later epoch than that.
type atlas struct {
	seed          maphash.Seed
	disturbed     [1 << 16]atomic.Uint64
	lastDisturbed atomic.Uint64

	sheetBytes int
	sheet      atomic.Pointer[sheet]

	// expected has, by the hash of a place, a directory that a planned Rename will move there, mixed with that hash.
	// It lets plans follow paths that do not exist yet, and affects only what they fetch.
	expected [1 << 14]atomic.Uint64
}

// sheet is the atlas's content. Ways keep one another alive, so memory is bounded by beginning a new sheet when one is full.
type sheet struct {
	byNumber []atomic.Pointer[directory]
	byPlace  []atomic.Pointer[directory]
	byPath   []atomic.Pointer[trail]
	bytes    atomic.Int64
}

// About what these take on the heap, without their strings and slices.
const (
	directoryBytes = 192
	trailBytes     = 32
)

func newAtlas(sheetBytes int) *atlas {
	a := &atlas{seed: maphash.MakeSeed(), sheetBytes: sheetBytes}
	a.sheet.Store(a.newSheet())
	return a
}

func (a *atlas) newSheet() *sheet {
	cells := a.sheetBytes/directoryBytes + 1
	return &sheet{
		byNumber: make([]atomic.Pointer[directory], cells),
		byPlace:  make([]atomic.Pointer[directory], cells),
		byPath:   make([]atomic.Pointer[trail], cells),
	}
}

func (a *atlas) spend(s *sheet, bytes int) {
	after := int(s.bytes.Add(int64(bytes)))
	if after > a.sheetBytes && after-bytes <= a.sheetBytes {
		a.sheet.Store(a.newSheet())
	}
}

func (a *atlas) slotOf(inode uint64) slot { return slot(maphash.Comparable(a.seed, inode)) }

func (a *atlas) disturb(inode uint64, epoch live.Epoch) {
	a.disturbed[a.slotOf(inode)].Store(uint64(epoch))
	a.lastDisturbed.Store(uint64(epoch))
}

func (a *atlas) holds(d *directory, epoch live.Epoch) bool {
	if d.asOf > epoch {
		return false
	}
	if a.lastDisturbed.Load() <= uint64(d.asOf) {
		return true
	}
	return !slices.ContainsFunc(d.marks, func(s slot) bool { return a.disturbed[s].Load() > uint64(d.asOf) })
}

// warmSlots asks for what holds will look at, but for the slots of the highest directories, which many ways share.
func (a *atlas) warmSlots(l *warm.List, d *directory) {
	const deepest = 4
	for _, s := range d.marks[max(len(d.marks)-deepest, 0):] {
		warm.Object(l, &a.disturbed[s])
	}
}

// stays reports whether a directory's own place and traits hold, whatever has become of those above it.
func (a *atlas) stays(d *directory, epoch live.Epoch) bool {
	return d.asOf <= epoch && a.disturbed[d.marks[d.depth]].Load() <= uint64(d.asOf)
}

func (a *atlas) hash(number uint64, text string) uint64 {
	return maphash.String(a.seed, text) ^ maphash.Comparable(a.seed, number)
}

// expectedAt returns a number that is no directory's, almost surely, if the cell was last written for another place.
func (a *atlas) expectedAt(at place) uint64 {
	hash := a.hash(at.parent, at.name)
	return a.expected[hash%uint64(len(a.expected))].Load() ^ hash
}

func (a *atlas) expect(at place, inode uint64) {
	hash := a.hash(at.parent, at.name)
	a.expected[hash%uint64(len(a.expected))].Store(inode ^ hash)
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

func (r *request) numberCell(inode uint64) *atomic.Pointer[directory] {
	return &r.sheet.byNumber[maphash.Comparable(r.atlas.seed, inode)%uint64(len(r.sheet.byNumber))]
}

func (r *request) pathCell(from uint64, path string) *atomic.Pointer[trail] {
	return &r.sheet.byPath[r.atlas.hash(from, path)%uint64(len(r.sheet.byPath))]
}

// knownDirectory returns nil unless the atlas has the way.
func (r *request) knownDirectory(inode uint64) *directory {
	d := r.numberCell(inode).Load()
	if d == nil || d.inode != inode || !r.atlas.holds(d, r.epoch) {
		return nil
	}
	return d
}

// knownTrail returns nil unless the atlas has it.
func (r *request) knownTrail(from uint64, path string) *trail {
	t := r.pathCell(from, path).Load()
	if t == nil || t.from != from || t.path != path || !r.atlas.holds(t.to, r.epoch) {
		return nil
	}
	return t
}

func (r *request) addTrail(from uint64, path string, to *directory) *trail {
	t := &trail{from, strings.Clone(path), to}
	r.pathCell(from, path).Store(t)
	r.atlas.spend(r.sheet, trailBytes+len(path))
	return t
}

// subdirectory returns nil if there is none of that name. The root is the nameless subdirectory of nil.
func (r *request) subdirectory(up *directory, name string) *directory {
	at := place{name: name}
	if up != nil {
		at.parent = up.inode
	}
	cell := &r.sheet.byPlace[r.atlas.hash(at.parent, name)%uint64(len(r.sheet.byPlace))]
	known := cell.Load()
	var own traits
	switch {
	case known == nil || known.place() != at || !r.atlas.stays(known, r.epoch):
		value := r.get(r.key(field.Directories, at.parent, name))
		if value == nil {
			return nil
		}
		var n node
		n.decode(value)
		own = n.traits()
	case known.up == up:
		return known
	default:
		own = known.traits
	}
	if !r.planning {
		return describe(up, name, own)
	}
	d := r.knownDirectory(own.inode)
	if d == nil {
		d = r.addDirectory(up, name, own)
	}
	cell.Store(d)
	return d
}

func (r *request) addDirectory(up *directory, name string, own traits) *directory {
	d := describe(up, strings.Clone(name), own)
	d.asOf = r.epoch
	d.marks = make([]slot, d.depth+1)
	if up != nil {
		copy(d.marks, up.marks)
	}
	d.marks[d.depth] = r.atlas.slotOf(own.inode)
	r.numberCell(own.inode).Store(d)
	r.atlas.spend(r.sheet, directoryBytes+len(name)+2*len(d.marks))
	return d
}

// placeOf returns the zero place unless the number is that of a directory below the root.
func (r *request) placeOf(inode uint64) place {
	known := r.numberCell(inode).Load()
	if known != nil && known.inode == inode && r.atlas.stays(known, r.epoch) {
		return known.place()
	}
	value := field.Reader(r.get(r.key(field.Parents, inode, "")))
	return place{value.Uint(), value.Rest()}
}

// directoryByNumber returns nil if no directory with a place has the number. It gives up, with tooDeep, on one that is deeper than any request may go.
func (r *request) directoryByNumber(inode uint64) (d *directory, tooDeep bool) {
	var names []string
	for d = r.knownDirectory(inode); d == nil; d = r.knownDirectory(inode) {
		if inode == meta.Root {
			names = append(names, "")
			break
		}
		at := r.placeOf(inode)
		if at.parent == 0 {
			return nil, false
		}
		if len(names) == meta.MaxSteps {
			return nil, true
		}
		inode = at.parent
		names = append(names, at.name)
	}
	if d != nil && d.depth+len(names) > meta.MaxSteps {
		return nil, true
	}
	for _, name := range slices.Backward(names) {
		d = r.subdirectory(d, name)
		if d == nil {
			break
		}
	}
	return d, false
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
// That is no true way, so it stays out of the atlas. A plan gets nil until it has fetched them all.
func (r *request) endOfWay(inode uint64) (d *directory) {
	places := make([]place, meta.MaxSteps)
	for i := range places {
		places[i] = r.placeOf(inode)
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
		var n node
		n.decode(value)
		d = describe(d, at.name, n.traits())
		if d.up == nil {
			d.cutFrom = at.parent
		}
	}
	if !isWhole {
		return nil
	}
	return d
}
