package warm

import "math/bits"

// Search is a binary search that can go in step with others. The rank that it seeks is from Rank to Rank+left.
type Search struct {
	// Rank is at last how many of the numbers are below the sought one.
	Rank int

	sorted []uint64
	sought uint64
	left   int
}

// NewSearch asks for the first number that the search will look at.
func NewSearch(sorted []uint64, sought uint64) Search {
	s := Search{sorted: sorted, sought: sought, left: len(sorted)}
	s.askAhead()
	return s
}

// fewNumbers take a line or two, and are asked for whole.
const fewNumbers = 16

func (s *Search) askAhead() {
	if s.left > fewNumbers {
		Object(&s.sorted[s.Rank+s.left/2])
	} else {
		Slice(s.sorted[s.Rank:][:s.left])
	}
}

// Finish carries out searches by turns, so that each one's next line comes while the others move.
func Finish(searches []Search) {
	for moved := true; moved; {
		moved = false
		for i := range searches {
			if s := &searches[i]; s.left > fewNumbers {
				s.Rank, s.left = halve(s.sorted, s.sought, s.Rank, s.left)
				s.askAhead()
				moved = true
			}
		}
	}
	for i := range searches {
		s := &searches[i]
		*s = Search{Rank: s.Rank + Rank(s.sorted[s.Rank:][:s.left], s.sought)}
	}
}

// Rank returns how many of the numbers are below the sought one.
func Rank(sorted []uint64, sought uint64) (rank int) {
	for left := len(sorted); left > 0; {
		rank, left = halve(sorted, sought, rank, left)
	}
	return rank
}

// halve has no branch to guess wrong.
func halve(sorted []uint64, sought uint64, from, count int) (rank, left int) {
	left = count >> 1
	_, below := bits.Sub64(sorted[from+left], sought, 0)
	return from + (count-left)&-int(below), left
}
