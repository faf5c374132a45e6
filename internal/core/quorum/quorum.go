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

// Gave reports whether an executor's answer is that of a claim.
func (p *Poll[E]) Gave(executor string, claim Claim[E]) bool {
	return slices.ContainsFunc(p.claims, func(c Claim[E]) bool { return c.Executor == executor && c.Agrees(claim) })
}

// Claims returns them in the order in which they came.
func (p *Poll[E]) Claims() []Claim[E] { return p.claims }

// Majority returns the first two claims that agree and are of different variants.
func (p *Poll[E]) Majority() (first, second Claim[E], found bool) {
	for i, later := range p.claims {
		for _, earlier := range p.claims[:i] {
			if !SameVariant(earlier.Variant, later.Variant) && earlier.Agrees(later) {
				return earlier, later, true
			}
		}
	}
	return Claim[E]{}, Claim[E]{}, false
}

// Dissent returns the claims that differ from one.
func (p *Poll[E]) Dissent(from Claim[E]) []Claim[E] {
	return slices.DeleteFunc(slices.Clone(p.claims), from.Agrees)
}

// Unanimous reports whether all claims agree.
func (p *Poll[E]) Unanimous() bool {
	return !slices.ContainsFunc(p.claims, func(c Claim[E]) bool { return !c.Agrees(p.claims[0]) })
}

// Verdict is the rule for what stores hold, where two that agree are no proof against the rest: one may
// have rotted, and the other be a liar's. A variant counts for an answer only if all its copies give it.
// The verdict is the one answer for which two variants count, whatever the copies that are still awaited
// may say. Awaited lists their variants. The two claims returned are of two variants that count.
func (p *Poll[E]) Verdict(awaited []string) (first, second Claim[E], found bool) {
	var counting []Claim[E]
	var complete Poll[E]
	for _, claim := range p.ofEachVariant() {
		differs := func(other Claim[E]) bool { return other.Variant == claim.Variant && !other.Agrees(claim) }
		if slices.ContainsFunc(p.claims, differs) {
			continue
		}
		counting = append(counting, claim)
		if !slices.Contains(awaited, claim.Variant) {
			complete.Add(claim)
		}
	}
	first, second, found = complete.Majority()
	rivals := Poll[E]{claims: slices.DeleteFunc(counting, first.Agrees)}
	_, _, tied := rivals.Majority()
	unheard := p.unheard(awaited)
	if !found || tied || unheard >= 2 || unheard == 1 && len(rivals.claims) > 0 {
		return Claim[E]{}, Claim[E]{}, false
	}
	return first, second, true
}

// Vouching returns the variant of each claim that agrees with one.
func (p *Poll[E]) Vouching(claim Claim[E]) (variants []string) {
	for _, other := range p.claims {
		if other.Agrees(claim) {
			variants = append(variants, other.Variant)
		}
	}
	return variants
}

// Variants is the number that have answered.
func (p *Poll[E]) Variants() int { return len(p.ofEachVariant()) }

// ofEachVariant returns every variant's first claim.
func (p *Poll[E]) ofEachVariant() (firsts []Claim[E]) {
	for _, claim := range p.claims {
		if !slices.ContainsFunc(firsts, func(c Claim[E]) bool { return c.Variant == claim.Variant }) {
			firsts = append(firsts, claim)
		}
	}
	return firsts
}

// unheard counts the different variants in a list of which no copy has answered.
func (p *Poll[E]) unheard(variants []string) (count int) {
	for i, variant := range variants {
		heard := slices.ContainsFunc(p.claims, func(c Claim[E]) bool { return c.Variant == variant })
		if !heard && !slices.Contains(variants[:i], variant) {
			count++
		}
	}
	return count
}

// Corroborated reports whether copies that agree, given by their variants, include a sound one though one variant lies
// and one more copy has rotted. That takes three variants, or two copies each of two. Honest, unless empty, is known not to lie.
func Corroborated(variants []string, honest string) bool {
	suspected := false
	for _, liar := range variants {
		if liar == honest {
			continue
		}
		suspected = true
		others := slices.DeleteFunc(slices.Clone(variants), func(variant string) bool { return variant == liar })
		if len(others) < 2 {
			return false
		}
	}
	return suspected
}
