package monitor

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

// A bundle names one term, and is ordered only in it. A leader has committed an entry of its own term, so the
// rounds of earlier terms are final, and it can tell which of their bundles came to nothing (journal/harmless-elections.md).

// submitted takes a gateway's bundles, and its questions about those of earlier terms.
func (l *leader) submitted(gateway string, submission *wire.Submission) {
	if len(submission.Unresolved) > 0 {
		l.unresolved[gateway] = submission.Unresolved // a gateway asks about all of them each time
	}
	if submission.Term != 0 && submission.Term != l.term {
		l.refuse(wire.Refusal_NOT_LEADER, submission.Bundles)
		return
	}
	if l.lacksRules(gateway) {
		l.refuse(wire.Refusal_NO_MAJORITY, submission.Bundles)
		return
	}
	l.admitFrom(gateway, submission)
}

// resolve answers those questions. The log must have passed its check.
func (l *leader) resolve() {
	if len(l.unresolved) == 0 || l.mayLackRounds() {
		return
	}
	for _, gateway := range l.cell.Gateways {
		asked := l.unresolved[gateway]
		if asked == nil {
			continue
		}
		delete(l.unresolved, gateway)
		absent, err := l.absent(gateway, asked)
		if err != nil {
			l.env.Fail(err)
			return
		}
		if len(absent) > 0 {
			l.env.Send(gateway, &wire.Message{Body: &wire.Message_Refusal{Refusal: &wire.Refusal{Reason: wire.Refusal_NOT_LEADER, Absent: true, Bundles: absent}}})
		}
	}
}

// absent returns those of a gateway's bundles that are sure never to be ordered.
func (l *leader) absent(gateway string, asked []*wire.Unresolved) (ids []uint64, err error) {
	ordered := map[uint64]bool{}
	after := l.state.Round
	for _, u := range asked {
		// A round of a later term has that number only if the gateway's was lost.
		known := l.past.round(u.AfterRound)
		if u.Term < l.term && known != nil && known.Position.Term <= u.Term {
			ids = append(ids, u.Bundle)
			after = min(after, u.AfterRound)
		}
	}
	for number := after + 1; number <= l.state.Round; number++ {
		round := new(wire.Round)
		err := proto.Unmarshal(l.past.round(number).Round, round)
		if err != nil {
			return nil, err
		}
		if round.LeapAt != 0 {
			return nil, nil // the rounds that held them may have been lost
		}
		for _, bundle := range round.Writes {
			if bundle.Gateway == gateway {
				ordered[bundle.Id] = true
			}
		}
	}
	return slices.DeleteFunc(ids, func(id uint64) bool { return ordered[id] }), nil
}
