package pebble

import (
	"encoding/binary"
	"slices"
	"sync"
)

const (
	chainBits = 16
	// A link of a chain is the position of the link before it (4 bytes), its owner's
	// table (1) and number (8), and its name's length (2). The name follows.
	linkHeaderBytes = 15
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
	log       []byte                 // a position in it is an offset plus one
	chains    [1 << chainBits]uint32 // the position of each one's last link, or 0

	mu     sync.Mutex // concurrent reads may each want to sort
	sorted map[owner]sortedNames
}

// owner is a directory in the table of entries, or an inode in that of xattrs.
type owner struct {
	table  byte
	number uint64
}

// sortedNames are an owner's names up to a position. They point into the log.
type sortedNames struct {
	names   []string
	through uint32
}

func (g *pendingGeneration) chain(o owner) *uint32 {
	return &g.chains[(o.number+uint64(o.table)<<32)*0x9e3779b97f4a7c15>>(64-chainBits)]
}

func (p *pendingNames) newest() *pendingGeneration { return p.generations[len(p.generations)-1] }

// touch warms what adding a name of k's owner will need.
func (p *pendingNames) touch(k key) { hint(p.newest().chain(owner{k.table, k.number})) }

func (p *pendingNames) add(k key, round uint64) {
	g := p.newest()
	chain, position := g.chain(owner{k.table, k.number}), uint32(len(g.log)+1)
	b := append(binary.LittleEndian.AppendUint32(g.log, *chain), k.table)
	b = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint64(b, k.number), uint16(len(k.name)))
	g.log, g.lastRound, *chain = append(b, k.name...), round, position
}

func (g *pendingGeneration) link(position uint32) (o owner, name string, previous uint32) {
	b := g.log[position-1:]
	name = borrow(b[linkHeaderBytes:][:binary.LittleEndian.Uint16(b[13:])])
	return owner{b[4], binary.LittleEndian.Uint64(b[5:])}, name, binary.LittleEndian.Uint32(b)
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
	for _, g := range p.generations {
		names := g.ascending(owner{k.table, k.number})
		i, found := slices.BinarySearch(names, k.name)
		for ; found && i < len(names) && names[i] == k.name; i++ {
		}
		if i < len(names) {
			q = append(q, names[i:])
		}
	}
	return q
}

func (g *pendingGeneration) ascending(o owner) []string {
	last := *g.chain(o)
	if last == 0 {
		return nil
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	s, known := g.sorted[o]
	recent, links := make([]string, 0, 32), 0
	for position := last; position > s.through; links++ {
		var linked owner
		var name string
		if linked, name, position = g.link(position); linked == o {
			recent = append(recent, name)
		}
	}
	s.add(recent)
	if s.through = last; known && links > 0 || links > shortChainLinks {
		g.sorted[o] = s
	}
	return s.names
}

// add merges from the back, moving each stretch of older names once.
func (s *sortedNames) add(recent []string) {
	slices.Sort(recent)
	end := len(s.names)
	s.names = append(s.names, recent...)
	for i, name := range slices.Backward(recent) {
		at, _ := slices.BinarySearch(s.names[:end], name)
		copy(s.names[at+i+1:], s.names[at:end])
		s.names[at+i], end = name, at
	}
}

// nameQueue merges ascending lists of names, without repeats.
type nameQueue [][]string

// pop removes the least name. It returns "", which is no name, at the end.
func (q nameQueue) pop() (least string) {
	for _, names := range q {
		if len(names) > 0 && (least == "" || names[0] < least) {
			least = names[0]
		}
	}
	for i := range q {
		for len(q[i]) > 0 && q[i][0] == least {
			q[i] = q[i][1:]
		}
	}
	return least
}
