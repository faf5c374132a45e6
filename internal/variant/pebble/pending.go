package pebble

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
	"strings"
	"sync"
)

const (
	chainBits = 15
	// A link knows the positions of this many before it, so that they are fetched together.
	linksBack = 4
	// A link is its owner's table (1 byte) and number (8), its name's length (2), those
	// positions (4 each, the nearest first), and the name.
	linkHeaderBytes = 11 + 4*linksBack
	// shortChainLinks are quicker to follow again than to remember.
	shortChainLinks = 4
	// maxReusedLogBytes keeps a burst of changes from holding memory for good.
	maxReusedLogBytes = 8 << 20
)

// pendingNames lists the entries and xattrs that changed in rounds not yet
// stored, because a listing cannot find them by hashing. It may list more, and
// holds names alone: the cache has the values.
//
// Names are kept in generations, oldest first, so that forgetting them is no
// work. Only the last generation takes new names.
type pendingNames struct {
	generations []*pendingGeneration
}

// Most names are never listed while they are pending. So a generation only logs them,
// in chains that several owners may share, and sorts an owner's when they are wanted.
type pendingGeneration struct {
	lastRound uint64
	log       []byte // a position in it is an offset plus one
	chains    [1 << chainBits]chain

	mu     sync.Mutex // concurrent reads may each want to sort
	sorted map[owner]sortedNames
}

// A chain is the positions of its last links, from the very last back. 0 is none.
type chain [linksBack]uint32

// owner is a directory in the table of entries, or an inode in that of xattrs.
type owner struct {
	table  byte
	number uint64
}

// pendingName has its first bytes as a number, so that most comparisons read no more.
type pendingName struct {
	head uint64
	name string
}

func pendingNameOf(name string) pendingName {
	var head [8]byte
	copy(head[:], name)
	return pendingName{binary.BigEndian.Uint64(head[:]), name}
}

func (a pendingName) compare(b pendingName) int {
	if a.head != b.head {
		return cmp.Compare(a.head, b.head)
	}
	return strings.Compare(a.name, b.name)
}

// countThrough returns how many of some ascending names are not above one.
func countThrough(names []pendingName, n pendingName) int {
	return sort.Search(len(names), func(i int) bool { return names[i].compare(n) > 0 })
}

// sortedNames are an owner's names up to a position. They point into the log.
type sortedNames struct {
	names   []pendingName
	through uint32
}

func (g *pendingGeneration) chain(o owner) *chain {
	return &g.chains[(o.number+uint64(o.table)<<32)*0x9e3779b97f4a7c15>>(64-chainBits)]
}

func (p *pendingNames) newest() *pendingGeneration { return p.generations[len(p.generations)-1] }

// touch warms what adding a name of k's owner will need.
func (p *pendingNames) touch(k key) { hint(p.newest().chain(owner{k.table, k.number})) }

func (p *pendingNames) add(k key, round uint64) {
	g := p.newest()
	c := g.chain(owner{k.table, k.number})
	b := binary.LittleEndian.AppendUint64(append(g.log, k.table), k.number)
	b = binary.LittleEndian.AppendUint16(b, uint16(len(k.name)))
	for _, position := range c {
		b = binary.LittleEndian.AppendUint32(b, position)
	}
	*c = chain{uint32(len(g.log) + 1), c[0], c[1], c[2]}
	g.log, g.lastRound = append(b, k.name...), round
}

// link also warms the farthest link that this one knows of.
func (g *pendingGeneration) link(position uint32) (o owner, name string, previous uint32) {
	b := g.log[position-1:]
	g.touchLink(binary.LittleEndian.Uint32(b[linkHeaderBytes-4:]))
	name = borrow(b[linkHeaderBytes:][:binary.LittleEndian.Uint16(b[9:])])
	return owner{b[0], binary.LittleEndian.Uint64(b[1:])}, name, binary.LittleEndian.Uint32(b[11:])
}

func (g *pendingGeneration) touchLink(position uint32) {
	if position > 0 {
		b := g.log[position-1:]
		hintString(borrow(b[:min(len(b), linkHeaderBytes+8)]))
	}
}

// forget drops the generations that are stored, and begins a new one.
func (p *pendingNames) forget(storedRound uint64) {
	isStored := func(g *pendingGeneration) bool { return g.lastRound <= storedRound }
	var next *pendingGeneration
	if i := slices.IndexFunc(p.generations, isStored); i >= 0 && cap(p.generations[i].log) <= maxReusedLogBytes {
		next = p.generations[i]
	} else {
		next = new(pendingGeneration)
	}
	p.generations = append(slices.DeleteFunc(p.generations, isStored), next)
	if len(next.log) > 0 {
		clear(next.chains[:])
	}
	next.lastRound, next.log, next.sorted = 0, next.log[:0], map[owner]sortedNames{}
}

// after returns the pending names of k's owner that are greater than k's. They are
// valid until the next forget.
func (p *pendingNames) after(k key) (q nameQueue) {
	o := owner{k.table, k.number}
	for _, g := range p.generations {
		hint(g.chain(o))
	}
	for _, g := range p.generations {
		names := g.ascending(o)
		if i := countThrough(names, pendingNameOf(k.name)); i < len(names) {
			q = append(q, names[i:])
		}
	}
	return q
}

func (g *pendingGeneration) ascending(o owner) []pendingName {
	c := g.chain(o)
	last := c[0]
	if last == 0 {
		return nil
	}
	for _, position := range c {
		g.touchLink(position)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	s, known := g.sorted[o]
	recent, links := make([]pendingName, 0, 32), 0
	for position := last; position > s.through; links++ {
		var linked owner
		var name string
		if linked, name, position = g.link(position); linked == o {
			recent = append(recent, pendingNameOf(name))
		}
	}
	s.add(recent)
	if s.through = last; known && links > 0 || links > shortChainLinks {
		g.sorted[o] = s
	}
	return s.names
}

// add merges from the back, moving each stretch of older names once.
func (s *sortedNames) add(recent []pendingName) {
	slices.SortFunc(recent, pendingName.compare)
	end := len(s.names)
	s.names = append(s.names, recent...)
	for i, name := range slices.Backward(recent) {
		at := countThrough(s.names[:end], name)
		copy(s.names[at+i+1:], s.names[at:end])
		s.names[at+i], end = name, at
	}
}

// nameQueue merges ascending lists of names, without repeats.
type nameQueue [][]pendingName

// pop removes the least name. It returns "", which is no name, at the end.
func (q nameQueue) pop() string {
	var least pendingName
	for _, names := range q {
		if len(names) > 0 && (least.name == "" || names[0].compare(least) < 0) {
			least = names[0]
		}
	}
	for i := range q {
		for len(q[i]) > 0 && q[i][0].compare(least) == 0 {
			q[i] = q[i][1:]
		}
	}
	return least.name
}
