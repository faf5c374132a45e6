package store

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"ledgerline/internal/core/record"
)

// A level lists the branches in order. The first has the empty low key. It never changes.
// It is in sections, so that a split copies kilobytes in a store of any size.
type level struct {
	sections []section
	// firsts has the first branch of each section.
	firsts section
}

// maxSection is the most branches in one.
const maxSection = 256

type section struct {
	branches []*branch
	// heads has the head of each low key, so that a search seldom follows a pointer.
	heads []head
}

func newLevel(branches []*branch) *level {
	return new(level).splicing(0, 0, sectionOf(branches))
}

func sectionOf(branches []*branch) section {
	s := section{branches, make([]head, len(branches))}
	for i, b := range branches {
		s.heads[i] = headOf(b.low)
	}
	return s
}

// splicing returns a section that has others in the place of those from first up to but not including end.
func (s section) splicing(first, end int, others section) section {
	return section{
		slices.Concat(s.branches[:first], others.branches, s.branches[end:]),
		slices.Concat(s.heads[:first], others.heads, s.heads[end:]),
	}
}

// splicing returns a level that has any number of branches in the place of some sections.
func (l *level) splicing(first, end int, s section) *level {
	cut := make([]section, (len(s.branches)+maxSection-1)/maxSection)
	firsts := make([]*branch, len(cut))
	for i := range cut {
		from, to := i*len(s.branches)/len(cut), (i+1)*len(s.branches)/len(cut)
		// A shared array would keep branches alive after another section has let go of them.
		cut[i] = section{slices.Clone(s.branches[from:to]), slices.Clone(s.heads[from:to])}
		firsts[i] = s.branches[from]
	}
	return &level{slices.Concat(l.sections[:first], cut, l.sections[end:]), l.firsts.splicing(first, end, sectionOf(firsts))}
}

// replacing returns a level that has others in the place of one branch.
func (l *level) replacing(b *branch, others ...*branch) *level {
	i, j := l.position(b.low)
	return l.splicing(i, i+1, l.sections[i].splicing(j, j+1, sectionOf(others)))
}

func (l *level) count() (branches int) {
	for i := range l.sections {
		branches += len(l.sections[i].branches)
	}
	return branches
}

// every yields one branch in so many, after skipping some.
func (l *level) every(stride, skipped int) iter.Seq[*branch] {
	return func(yield func(*branch) bool) {
		i := skipped
		for _, s := range l.sections {
			for ; i < len(s.branches); i += stride {
				if !yield(s.branches[i]) {
					return
				}
			}
			i -= len(s.branches)
		}
	}
}

func (l *level) all() iter.Seq[*branch] { return l.every(1, 0) }

// A head is the first sixteen bytes of a key, padded with zeros: its table, its number and the start of its name.
type head struct{ first, second uint64 }

func headOf(key []byte) head {
	var padded [16]byte
	copy(padded[:], key)
	return head{binary.BigEndian.Uint64(padded[:]), binary.BigEndian.Uint64(padded[8:])}
}

// position is for a key that is not below the first branch.
func (s *section) position(key []byte, wanted head) int {
	found, above := 0, len(s.heads)
	for found+1 < above {
		i := (found + above) / 2
		h := s.heads[i]
		isAbove := h.first > wanted.first || h.first == wanted.first && h.second > wanted.second
		if isAbove || h == wanted && bytes.Compare(s.branches[i].low, key) > 0 {
			above = i
		} else {
			found = i
		}
	}
	return found
}

func (l *level) position(key []byte) (section, branch int) {
	wanted := headOf(key)
	section = l.firsts.position(key, wanted)
	return section, l.sections[section].position(key, wanted)
}

func (l *level) branchAt(key []byte) *branch {
	i, j := l.position(key)
	return l.sections[i].branches[j]
}

// find returns the branch of a key, and the key at which that branch ends, which is nil for the last.
func (l *level) find(key []byte) (b *branch, high []byte) {
	i, j := l.position(key)
	branches := l.sections[i].branches
	if j+1 < len(branches) {
		high = branches[j+1].low
	} else if i+1 < len(l.sections) {
		high = l.firsts.branches[i+1].low
	}
	return branches[j], high
}

// A share is the part of a sorted batch that belongs to one branch.
type share struct {
	branch  *branch
	changes record.Batch
}

func (l *level) shares(changes record.Batch) iter.Seq[share] {
	return func(yield func(share) bool) {
		for len(changes) > 0 {
			first, _, _ := changes.Next()
			b, high := l.find(first.Key)
			own := below(changes, high)
			changes = changes[len(own):]
			if !yield(share{b, own}) {
				return
			}
		}
	}
}

// below returns the part of a sorted batch that comes before a key, or all of it if that is nil.
func below(changes record.Batch, high []byte) record.Batch {
	rest := changes
	for high != nil {
		change, after, ok := rest.Next()
		if !ok {
			break
		}
		if bytes.Compare(change.Key, high) >= 0 {
			return changes[:len(changes)-len(rest)]
		}
		rest = after
	}
	return changes
}
