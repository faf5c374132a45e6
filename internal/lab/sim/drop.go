package sim

import (
	"bytes"
	"slices"
	"time"

	"ledgerline/internal/core/executor"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A monitor whose disk was rolled back cannot tell that from a restart. If its
// leader is away too, the cell goes on from one peer's log and the executors' heads,
// and rounds that those do not show are dropped. Nothing else may drop one.

// pastRound is a round that has been handed out.
type pastRound struct {
	*wire.Round
	hash []byte
	cuts uint64
	// answeredBy lists the variants that have sent a reply from it.
	answeredBy []string
}

func (o *oracle) noteAnswer(variant string, reply *wire.Reply) {
	if reply.Round == 0 || reply.Round > uint64(len(o.rounds)) {
		return
	}
	if r := &o.rounds[reply.Round-1]; bytes.Equal(r.hash, reply.RoundHash) && !slices.Contains(r.answeredBy, variant) {
		r.answeredBy = append(r.answeredBy, variant)
	}
}

// dropped judges a leader that starts short of the rounds that have been handed out.
func (o *oracle) dropped(view *wire.View) {
	if objection := o.objectToDrop(view); objection != "" {
		o.w.violate(Durable, "%s leads from round %d, although %d have been delivered and %s", view.Leader, view.Round, len(o.rounds), objection)
		return
	}
	o.w.note(view.Leader, "drops rounds %d to %d, which nobody was answered from", view.Round+1, len(o.rounds))
	o.w.count("drops of unanswered rounds")
	o.rewind(view.Round)
}

func (o *oracle) objectToDrop(view *wire.View) string {
	rest := o.rounds[view.Round:]
	if !o.forgotWithAPeerAway(stampOf(rest[0].Round)) {
		return "no monitor has lost its disk with another away"
	}
	if slices.ContainsFunc(rest, func(r pastRound) bool { return len(r.answeredBy) >= 2 }) {
		return "two variants have answered one of the rest"
	}
	for _, s := range o.w.sitesOf(node.Executor) {
		if !s.lied && !s.diskHarmed && s.journaled(rest) {
			return s.ID + " has one of the rest in its journal"
		}
	}
	return ""
}

// forgotWithAPeerAway reports whether one monitor has lost its disk, and another has had trouble since a time.
func (o *oracle) forgotWithAPeerAway(since time.Duration) bool {
	monitors := o.w.sitesOf(node.Monitor)
	return slices.ContainsFunc(monitors, func(forgetful *site) bool {
		away := func(peer *site) bool { return peer != forgetful && peer.troubled(since, o.w.now) }
		return forgetful.diskHarmed && slices.ContainsFunc(monitors, away)
	})
}

// journaled reports whether an executor would find any of the rounds after a power
// cut. A search for their hashes would also find what is left of a torn record.
func (s *site) journaled(rounds []pastRound) (found bool) {
	err := executor.ReadJournal(s.disk.Backup(), func(entry *wire.JournalEntry) error {
		found = found || slices.ContainsFunc(rounds, func(r pastRound) bool { return bytes.Equal(r.hash, entry.Hash) })
		return nil
	})
	return found || err != nil
}

// rewind makes the truth what it was after a round. A reply from a later one is
// then wrong, however late it comes, and its request has not taken effect.
func (o *oracle) rewind(number uint64) {
	for _, a := range o.attempts {
		a.expected, a.outcome = nil, nil
	}
	for _, b := range o.bundles {
		b.round = 0
	}
	kept := o.rounds[:number]
	o.truth = newTruth()
	for _, r := range kept {
		o.follow(r)
	}
}
