// Package quorum is the rule by which executors' answers are believed: two of
// different variants must be equal.
package quorum

import (
	"bytes"
	"slices"
)

// Claim is one executor's answer to a question. Evidence is whatever the caller wants back with it.
type Claim[E any] struct {
	Executor string
	Variant  string
	Answer   []byte
	Evidence E
}

// Agrees reports whether two claims give the same answer.
func (c Claim[E]) Agrees(other Claim[E]) bool { return bytes.Equal(c.Answer, other.Answer) }

// Poll gathers the answers to one question. It holds at most one claim of each
// executor, and never changes it. Its zero value is empty.
type Poll[E any] struct {
	claims []Claim[E]
}

// Add keeps a claim, unless its executor has made one already.
func (p *Poll[E]) Add(claim Claim[E]) {
	if !p.Has(claim.Executor) {
		p.claims = append(p.claims, claim)
	}
}

// Has reports whether an executor has answered.
func (p *Poll[E]) Has(executor string) bool {
	return slices.ContainsFunc(p.claims, func(c Claim[E]) bool { return c.Executor == executor })
}

// Claims returns them in the order in which they came.
func (p *Poll[E]) Claims() []Claim[E] { return p.claims }

// Majority returns the first two claims that agree and are of different variants.
func (p *Poll[E]) Majority() (first, second Claim[E], found bool) {
	for i, later := range p.claims {
		for _, earlier := range p.claims[:i] {
			if earlier.Variant != later.Variant && earlier.Agrees(later) {
				return earlier, later, true
			}
		}
	}
	return Claim[E]{}, Claim[E]{}, false
}
