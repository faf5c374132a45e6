package judge

import (
	"bytes"
	"fmt"
	"slices"

	"ledgerline/internal/core/wire"
)

// poll gathers statements on one question, the first from each executor.
type poll struct {
	claims []claim
}

type claim struct {
	*wire.Statement
	variant string
}

func (c claim) agrees(other claim) bool {
	return bytes.Equal(c.Digests, other.Digests) && bytes.Equal(c.Subject, other.Subject)
}

func (p *poll) has(executor string) bool {
	return slices.ContainsFunc(p.claims, func(c claim) bool { return c.Executor == executor })
}

func (p *poll) add(variant string, s *wire.Statement) {
	if !p.has(s.Executor) {
		p.claims = append(p.claims, claim{s, variant})
	}
}

// majority returns the first two claims that agree and are from different variants.
func (p *poll) majority() (first, second claim, found bool) {
	for i, a := range p.claims {
		for _, b := range p.claims[:i] {
			if a.variant != b.variant && a.agrees(b) {
				return b, a, true
			}
		}
	}
	return claim{}, claim{}, false
}

// condemnDissent finds wrong every claim that two other variants contradict.
func (j *Judge) condemnDissent(p *poll, what string) {
	first, second, found := p.majority()
	for _, c := range p.claims {
		if found && !c.agrees(first) {
			j.condemn(c.Executor, c.Incarnation, wire.Ejection_WRONG,
				fmt.Sprintf("its %s at checkpoint %d contradicts %s and %s", what, c.Number, first.Executor, second.Executor),
				c.Statement, first.Statement, second.Statement)
		}
	}
}
