package monitor

import (
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// onePeerTicks is how long a monitor waits for both peers before it makes do
	// with one peer and the executors.
	onePeerTicks = node.Second
	// emptyDiskTicks is that wait for a monitor that knows that it has lost its log.
	// Rounds that reached no seat may then be known to the absent peer alone.
	emptyDiskTicks = 30 * node.Second
	// termLeap takes a monitor past any term in which it may have voted for a
	// peer that it cannot ask.
	termLeap = 1 << 16
)

// survey protects the cell from a monitor whose disk is older than it looks.
// Such a monitor has forgotten votes that it gave and entries that it
// acknowledged, and cannot tell, unless its disk is empty.
//
// So on every start it asks its peers first. It then gives no vote in a term
// that they have seen, and helps elect no log that is behind theirs. If only
// one peer answers, the executors' journals stand in for the other: whatever was
// confirmed to a client is in two of them. It must hear them all and not only the
// seats, since what it has forgotten may have replaced every seat that it knows of.
type survey struct {
	m       *Monitor
	ticks   node.Ticks
	nonce   uint64
	answers map[string]*wire.Standing
	// beganEmpty is set if this monitor started with no entry in its log.
	beganEmpty bool
	// regressedIn is the term of a leader that believes this monitor to hold
	// entries that it has lost. Raft cannot take that back within a term.
	regressedIn uint64
	// done is set once this monitor's own log is fit to lead. Raft's own rule is then enough.
	done bool
}

func newSurvey(m *Monitor) *survey {
	return &survey{m: m, nonce: node.Draw(m.env), answers: map[string]*wire.Standing{}, beganEmpty: m.replica.last().Index == genesisIndex}
}

func (s *survey) tick() {
	if s.done {
		return
	}
	s.ticks++
	if s.m.replica.raft != nil {
		s.done = s.fitToLead(s.m.replica.last())
	} else if term, ok := s.safeTerm(); ok {
		s.m.replica.start(term)
	}
	if s.ticks%4 != 1 {
		return
	}
	for _, peer := range s.m.peers() {
		if s.answers[peer] == nil {
			s.m.env.Send(peer, &wire.Message{Body: &wire.Message_Survey{Survey: &wire.Survey{Nonce: s.nonce, RegressedIn: s.regressedIn}}})
		}
	}
}

// answer tells a starting peer where this monitor stands.
func (s *survey) answer(asker string, question *wire.Survey) {
	r := s.m.replica
	standing := &wire.Standing{Nonce: question.Nonce, Term: r.term(), Last: r.last(), Round: s.m.state.Round}
	if r.leads() {
		standing.Matched = r.position(r.matched(s.m.raftID(asker)))
		for _, peer := range s.m.peers() {
			if peer != asker && question.RegressedIn == standing.Term {
				r.raft.TransferLeader(s.m.raftID(peer))
			}
		}
	}
	s.m.env.Send(asker, &wire.Message{Body: &wire.Message_Standing{Standing: standing}})
}

func (s *survey) hear(peer string, standing *wire.Standing) {
	if standing.Nonce != s.nonce || s.answers[peer] != nil {
		return
	}
	r := s.m.replica
	matched := standing.Matched
	if r.raft == nil && matched.GetIndex() > s.m.applied.Index && (matched.Term == 0 || r.position(matched.Index).Term != matched.Term) {
		s.regressedIn = standing.Term
		return
	}
	s.answers[peer] = standing
}

// safeTerm returns the last term in which this monitor may have voted, once that is known.
func (s *survey) safeTerm() (term uint64, ok bool) {
	for _, standing := range s.answers {
		term = max(term, standing.Term)
	}
	if len(s.answers) == 2 {
		return term, true
	}
	if _, heard := s.executorsHead(); !heard {
		return 0, false
	}
	// It may have leapt before and forgotten that too, but the time of day has moved further since.
	return max(max(term, s.m.replica.term())+termLeap, uint64(max(s.m.env.Wall().UnixMicro(), 0))), true
}

// fitToLead reports whether a log that ends at last holds all that this monitor
// may have helped to confirm before it started.
func (s *survey) fitToLead(last *wire.Position) bool {
	if s.done {
		return true
	}
	fit := len(s.answers) == 2
	for _, standing := range s.answers {
		fit = fit && !last.Before(standing.Last)
	}
	if fit {
		return true
	}
	head, heard := s.executorsHead()
	return heard && !last.Before(head) && last.Index >= head.GetIndex()
}

// executorsHead returns the furthest round that any executor has reached, provided that
// a peer and every executor have been heard, and none still listens to an old leader.
func (s *survey) executorsHead() (head *wire.Position, heard bool) {
	if len(s.answers) == 0 || s.ticks < onePeerTicks || s.wiped() && s.ticks < emptyDiskTicks {
		return nil, false
	}
	for _, member := range s.m.cell.Executors {
		status := s.m.census.Of(member.ID).Status
		if !s.m.census.Hears(member.ID) || !status.Leaderless {
			return nil, false
		}
		if head.Before(status.Head) {
			head = status.Head
		}
	}
	return head, true
}

// wiped reports whether this monitor began with nothing in a cell that is not new.
func (s *survey) wiped() bool {
	for _, standing := range s.answers {
		if s.beganEmpty && standing.Round > 0 {
			return true
		}
	}
	return false
}
