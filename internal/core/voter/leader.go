package voter

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// This file carries the bundles in flight over a change of leader (journal/harmless-elections.md).
// A bundle is sent once, for one term. If that came to nothing, its calls go into a bundle with a new ID.

const (
	// successorTicks is how long a bundle waits for a new leader after its own has gone. A gateway
	// that hears none by then is probably cut off, and its clients should have the time to try another.
	successorTicks = 3 * node.Tenth
	// resolveTicks is how long a write then waits for the new leader to call it absent, or for its replies.
	resolveTicks = 5 * node.Tenth
	// orphanTicks is how long it waits for its replies if there is nobody to ask.
	orphanTicks = node.Tenth / 4
)

// loseLeader holds back new bundles until the next view.
func (v *Voter) loseLeader() {
	v.leader = ""
	for _, b := range v.byAge {
		if b.sentTo != "" {
			b.deadline = min(b.deadline, v.ticks+successorTicks)
		}
	}
}

// meetLeader deals with the bundles in flight at the first view of a term, or the first on a new link.
func (v *Voter) meetLeader() {
	var unresolved []*wire.Unresolved
	for _, b := range v.byAge {
		switch {
		case b.sentTo == "" || b.answered:
		case b.class.reads():
			v.sendAgain(b)
		case b.sentBy.Term < v.view.Term:
			unresolved = append(unresolved, &wire.Unresolved{Bundle: b.id, Term: b.sentBy.Term, AfterRound: b.sentBy.Round})
			b.deadline = min(b.openedAt+boxTicks, v.ticks+resolveTicks)
		default:
			b.deadline = min(b.deadline, v.ticks+orphanTicks)
		}
	}
	if unresolved != nil {
		v.submit(&wire.Submission{Unresolved: unresolved})
	}
}

func (v *Voter) refused(by string, refusal *wire.Refusal) {
	for _, id := range refusal.Bundles {
		b := v.boxes[id]
		if b == nil || b.sentTo == "" || b.answered {
			continue
		}
		switch {
		case refusal.Absent:
			v.sendAgain(b)
		case b.sentTo != by:
		case refusal.Reason == wire.Refusal_NOT_LEADER:
			// The same monitor may lead again, in a later term.
			if v.leader == by && b.sentBy.Term == v.view.Term {
				v.loseLeader()
			}
			v.sendAgain(b)
		case refusal.Reason == wire.Refusal_REVOCATIONS:
			v.sendAgain(b)
		case refusal.Reason == wire.Refusal_OVERLOADED:
			b.sentTo = ""
			v.retryModest(b)
			v.fail(b, meta.Overloaded)
		default:
			b.sentTo = ""
			v.fail(b, meta.NoMajority)
		}
	}
}

// sendAgain moves the calls of a bundle that can have had no effect into a new one, which has the
// rest of its time. No late ballot, refusal or resolution of the old bundle fits the new one's ID.
func (v *Voter) sendAgain(old *box) {
	v.nextID++
	b := newBox(old.gateway, v.nextID, old.class, old.openedAt)
	b.contents = old.contents
	b.deadline = max(b.deadline, v.ticks+orphanTicks)
	old.contents = contents{}
	old.answered = true
	v.close(old)
	v.queue(b)
}
