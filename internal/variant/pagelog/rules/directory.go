package rules

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// directory is what a way needs to know of one of its directories. Making and
// removing entries changes none of it (§18). It is never changed once made.
type directory struct {
	inode uint64
	place place
	permissions
	// stripe is the directory's row in directoryCache.altered.
	stripe uint16
	// seen is a version at which, or after which, it was read.
	seen version
	// terms is nil if they would be zero, as they nearly always are.
	terms *directoryTerms
	// short holds the name if that fits, which spares a search one miss of the processor's cache.
	short [32]byte
}

type directoryTerms struct {
	inherited  term
	vault      vault
	held       bool
	holdNumber uint64
}

// inherited returns the directory's default retention.
func (d *directory) inherited() term {
	if d.terms == nil {
		return term{}
	}
	return d.terms.inherited
}

// way is directories from the root down (§4). It is never changed once found.
type way []*directory

func (w way) last() *directory { return w[len(w)-1] }

// vaultIndex returns the position of the vault on the way, or -1.
func (w way) vaultIndex() int {
	for i, d := range w {
		if d.terms != nil && d.terms.vault.settleMillis != 0 {
			return i
		}
	}
	return -1
}

// vault returns the vault on the way, or zeros.
func (w way) vault() (inode uint64, v vault) {
	i := w.vaultIndex()
	if i < 0 {
		return 0, vault{}
	}
	return w[i].inode, w[i].terms.vault
}

// holds reports whether any directory has a hold, and the greatest hold number.
func (w way) holds() (held bool, number uint64) {
	for _, d := range w {
		if d.terms != nil && d.terms.held {
			held = true
			number = max(number, d.terms.holdNumber)
		}
	}
	return held, number
}

// youngest returns the highest number on the way.
func (w way) youngest() (inode uint64) {
	for _, d := range w {
		inode = max(inode, d.inode)
	}
	return inode
}

func (w way) has(inode uint64) bool {
	for _, d := range w {
		if d.inode == inode {
			return true
		}
	}
	return false
}

const (
	// memoryPerDirectory is the memory that the process must have for each directory in the cache.
	memoryPerDirectory = 8 << 10
	spareDirectories   = 1 << 18
	stripeBits         = 15
)

// directoryCache serves the serial stage, every plan and every view at once, with no lock.
//
// A write that moves, changes or removes a directory first records its version in that directory's stripe.
// A cached directory whose stripe has no version above its own has therefore been the same ever since the stripe's, or since it was made.
// Its number tells a view whether that was before it.
type directoryCache struct {
	mixer *keyed.Mixer
	// byPath is indexed by a hash of the names that led to a directory. Unlike its parent's
	// number that is known beforehand, so all the directories of a path can be loaded at once.
	// Renaming a directory changes that hash for all beneath it, which byPlace then still finds.
	byPath, byPlace, byNumber []directorySet
	routes                    []atomic.Pointer[route]
	altered                   [1 << stripeBits]atomic.Uint64
	// lastAltered is the greatest version in any stripe.
	lastAltered atomic.Uint64
	// moving has directories at the places to which a plan has seen them about to be renamed. These are guesses, by which
	// a plan looks up what lies beneath for the requests that come close behind the rename.
	moving [256]atomic.Pointer[directory]
}

// directorySet holds the directories that have one hash, the newer first.
type directorySet [2]atomic.Pointer[directory]

// newDirectoryCache leaves room for a store to grow, but takes no more for being given much memory.
func newDirectoryCache(memoryBytes, storedDirectories int64) *directoryCache {
	memoryBytes = min(memoryBytes, max(2*storedDirectories, spareDirectories)*memoryPerDirectory)
	sets := 1 << bits.Len64(uint64(memoryBytes/memoryPerDirectory/2))
	return &directoryCache{
		mixer: keyed.NewMixer(), byPath: make([]directorySet, sets), byPlace: make([]directorySet, sets), byNumber: make([]directorySet, max(sets/4, 1)),
		routes: make([]atomic.Pointer[route], memoryBytes/memoryPerRoute+1),
	}
}

func (c *directoryCache) stripe(inode uint64) uint16 {
	return uint16(c.mixer.Number(inode) >> (64 - stripeBits))
}

func (c *directoryCache) alter(inode uint64, at version) {
	c.lastAltered.Store(uint64(at))
	c.altered[c.stripe(inode)].Store(uint64(at))
}

func (c *directoryCache) isCurrent(d *directory, at version) bool {
	return version(c.lastAltered.Load()) <= min(d.seen, at) || version(c.altered[d.stripe].Load()) <= min(d.seen, at)
}

func (r *reader) sees(d *directory) bool {
	return !r.precedes(d.inode) && r.cache.isCurrent(d, r.version)
}

// isCurrentWay is given a version at which, or after which, all of the way was known to be current.
func (c *directoryCache) isCurrentWay(w way, seen, at version) bool {
	if version(c.lastAltered.Load()) <= min(seen, at) {
		return true
	}
	return !slices.ContainsFunc(w, func(d *directory) bool { return !c.isCurrent(d, at) })
}

func (c *directoryCache) setAt(pathHash uint64) *directorySet {
	return &c.byPath[pathHash&uint64(len(c.byPath)-1)]
}

func (c *directoryCache) setFor(p place) *directorySet {
	return &c.byPlace[c.mixer.Name(p.directory, p.name)&uint64(len(c.byPlace)-1)]
}

func (c *directoryCache) setOf(inode uint64) *directorySet {
	return &c.byNumber[c.mixer.Number(inode)&uint64(len(c.byNumber)-1)]
}

func (c *directoryCache) movingTo(p place) *atomic.Pointer[directory] {
	return &c.moving[c.mixer.Name(p.directory, p.name)%uint64(len(c.moving))]
}

func (c *directoryCache) add(set *directorySet, d *directory) {
	if !c.isCurrent(d, d.seen) {
		return
	}
	first := set[0].Swap(d)
	if first != nil && first.inode != d.inode {
		set[1].Store(first)
	}
}

// cachedAt returns the directory at a place, or nil if the cache cannot tell. It is given the set of the path that has led there.
func (r *reader) cachedAt(set *directorySet, p place) *directory {
	d := r.cachedIn(set, p)
	if d != nil {
		return d
	}
	d = r.cachedIn(r.cache.setFor(p), p)
	if d != nil {
		r.cache.add(set, d)
	}
	return d
}

func (r *reader) cachedIn(set *directorySet, p place) *directory {
	for i := range set {
		d := set[i].Load()
		if d != nil && d.place == p && r.sees(d) {
			return d
		}
	}
	return nil
}

// directoryAt returns the directory at a place, or nil, from its record.
func (r *reader) directoryAt(p place) *directory {
	value := r.valueNow(r.named(directories, p.name, p.directory))
	if value == "" {
		return nil
	}
	var n node
	n.read(value)
	return r.describe(&n, p)
}

func (r *reader) describe(n *node, p place) *directory {
	d := &directory{inode: n.inode, permissions: n.permissions}
	d.place = place{p.directory, text.Of(append(d.short[:0], p.name...))}
	d.stripe = r.cache.stripe(n.inode)
	d.seen = r.whole
	terms := directoryTerms{n.inherited, n.vault, n.holds != "", n.holdNumber}
	if terms != (directoryTerms{}) {
		d.terms = new(terms)
	}
	return d
}

func (r *reader) cachedNumbered(inode uint64) *directory {
	set := r.cache.setOf(inode)
	for i := range set {
		d := set[i].Load()
		if d != nil && d.inode == inode && r.sees(d) {
			return d
		}
	}
	return nil
}

// directoryNumbered returns a directory that has a place, or nil.
func (r *reader) directoryNumbered(inode uint64) *directory {
	cached := r.cachedNumbered(inode)
	if cached != nil {
		return cached
	}
	var p place
	if inode != meta.Root {
		parent := r.valueNow(r.key(parents, inode))
		if parent == "" {
			return nil
		}
		p = readParent(parent)
	}
	d := r.directoryAt(p)
	if d == nil || d.inode != inode {
		return nil // only a plan sees this, since rounds pass while it is made
	}
	r.cache.add(r.cache.setOf(inode), d)
	return d
}
