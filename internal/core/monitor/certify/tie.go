package certify

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/quorum"
	"ledgerline/internal/core/wire"
)

// A tie is dissent without a verdict, though three variants have answered. One lying variant cannot bring
// that about, so some honest copy is damaged, and nobody can tell which. It is committed, because it
// forbids every monitor to let a store be deleted, and because the sweep may need a day to come back.
const (
	// A tie beyond maxTies is dropped. The others forbid deletion meanwhile, and the sweep finds it again.
	maxTies = 8
	// disputeTicks is how long the alarm stays on show for dissent among fewer variants.
	disputeTicks = 60 * node.Second
)

func (c *Certifier) noteDispute(a *audit) {
	tie := &wire.Tie{Checkpoint: a.checkpoint, Start: a.Start}
	for _, claim := range a.poll.Claims() {
		tie.Claims = append(tie.Claims, &wire.Tie_Claim{Executor: claim.Executor, Incarnation: claim.Evidence.Incarnation, Answer: claim.Answer})
	}
	switch {
	case a.poll.Variants() < wire.SeatCount:
		c.audits.dispute = tie
		c.audits.disputedAt = c.judge.Now()
	case len(c.audits.ties) < maxTies:
		c.audits.ties = append(c.audits.ties, tie)
	}
}

// decideTies adds to an entry one new tie, and one that no longer stands.
func (c *Certifier) decideTies(entry *wire.Control) {
	a := &c.audits
	for entry.Tie == nil && len(a.ties) > 0 {
		tie := a.ties[0]
		a.ties = a.ties[1:]
		known := slices.ContainsFunc(c.state.Ties, func(old *wire.Tie) bool { return c.sides(old) == c.sides(tie) })
		if !known && c.stands(tie) && len(c.state.Ties) < maxTies {
			entry.Tie = tie
		}
	}
	for _, tie := range c.state.Ties {
		if !c.stands(tie) {
			// Its answers are old, so only a new audit may decommission anybody.
			entry.Untie = tie.Checkpoint
			a.order(&order{cursor: tie.Start, left: 1})
			return
		}
	}
}

// stands reports whether a tie is still one among the stores that have not been decommissioned since.
func (c *Certifier) stands(tie *wire.Tie) bool {
	poll := c.remaining(tie)
	_, _, found := poll.Verdict(nil)
	return !found && !poll.Unanimous()
}

func (c *Certifier) remaining(tie *wire.Tie) (poll quorum.Poll[struct{}]) {
	for _, claim := range tie.Claims {
		if claim.Incarnation > c.state.DirectiveOf(claim.Executor).GetDecommissioned() {
			poll.Add(quorum.Claim[struct{}]{Executor: claim.Executor, Variant: c.judge.VariantOf(claim.Executor), Answer: claim.Answer})
		}
	}
	return poll
}

// sides words who agrees with whom.
func (c *Certifier) sides(tie *wire.Tie) string {
	poll := c.remaining(tie)
	giving := map[string][]string{}
	for _, claim := range poll.Claims() {
		giving[string(claim.Answer)] = append(giving[string(claim.Answer)], claim.Executor)
	}
	var sides []string
	for executors := range maps.Values(giving) {
		slices.Sort(executors)
		sides = append(sides, strings.Join(executors, " "))
	}
	slices.Sort(sides)
	return strings.Join(sides, " against ")
}

func (c *Certifier) tieAlarms() (alarms []string) {
	for _, tie := range c.state.Ties {
		alarms = append(alarms, fmt.Sprintf("the copies differ and no answer prevails (%s), so no store is deleted: find the damaged ones as docs/operating/ALERTS.md says, and `ledgerline rebuild` them", c.sides(tie)))
	}
	a := &c.audits
	if a.dispute != nil && c.judge.Now()-a.disputedAt < disputeTicks && c.stands(a.dispute) {
		alarms = append(alarms, fmt.Sprintf("the copies differ and too few variants answer to tell which are sound (%s)", c.sides(a.dispute)))
	}
	return alarms
}
