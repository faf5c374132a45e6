package pebble

import (
	"slices"
	"sync"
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

type pendingGeneration struct {
	lastRound uint64
	sets      map[owner]*nameSet
}

// owner is a directory in the table of entries, or an inode in that of xattrs.
type owner struct {
	table  byte
	number uint64
}

// nameSet sorts its names only when somebody lists them.
type nameSet struct {
	mu     sync.Mutex // concurrent reads may each want to sort
	names  []string
	sorted int // names[:sorted] ascend
	first  [1]string
}

func (p *pendingNames) add(k key, round uint64) {
	g := p.generations[len(p.generations)-1]
	g.lastRound = round
	set := g.sets[owner{k.table, k.number}]
	if set == nil {
		set = &nameSet{}
		set.names = set.first[:0] // most sets never get a second name
		g.sets[owner{k.table, k.number}] = set
	}
	set.names = append(set.names, k.name)
}

// forget drops the generations that are stored, and begins a new one.
func (p *pendingNames) forget(storedRound uint64) {
	p.generations = slices.DeleteFunc(p.generations, func(g *pendingGeneration) bool { return g.lastRound <= storedRound })
	p.generations = append(p.generations, &pendingGeneration{sets: map[owner]*nameSet{}})
}

// after returns the pending names of k's owner that are greater than k's.
func (p *pendingNames) after(k key) (q nameQueue) {
	for _, g := range p.generations {
		if set := g.sets[owner{k.table, k.number}]; set != nil {
			names := set.ascending()
			i, _ := slices.BinarySearch(names, k.name+"\x00")
			q = append(q, names[i:])
		}
	}
	return q
}

func (s *nameSet) ascending() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.sorted == len(s.names) {
		return s.names
	}
	// Merge from the back, moving each stretch of older names once.
	recent := slices.Clone(s.names[s.sorted:])
	slices.Sort(recent)
	for i, end := len(recent)-1, s.sorted; i >= 0; i-- {
		at, _ := slices.BinarySearch(s.names[:end], recent[i])
		copy(s.names[at+i+1:], s.names[at:end])
		s.names[at+i], end = recent[i], at
	}
	s.sorted = len(s.names)
	return s.names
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
