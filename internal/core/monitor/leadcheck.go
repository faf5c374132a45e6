package monitor

import (
	"cmp"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A leader cannot tell by itself that it has been replaced, and no clock may decide that. So it asks. A majority that is
// still in its term after some moment has elected nobody else before it. No answer waits for a disk.

// Of the checks that follow prompt answers, one in everybodyOneIn still goes to all followers, to see who is quickest now.
const everybodyOneIn = 16

// leadChecks is a leader's record of its checks. Each is named by its nonce.
type leadChecks struct {
	// sent is the latest, and passed the latest that a majority has answered. It is never after sent.
	sent, passed uint64
	// wanted asks for another.
	wanted bool
	// answered has each follower's latest answer.
	answered map[string]uint64
	// quickest are the followers that made the last majority.
	quickest []string
}

// newLeadChecks starts at random, so that no answer to an earlier instance of this monitor fits.
func newLeadChecks(env node.Env) leadChecks {
	nonce := node.Draw(env) >> 1
	return leadChecks{sent: nonce, passed: nonce, answered: map[string]uint64{}}
}

// want asks for a check, and returns the nonce that it will have.
func (c *leadChecks) want() uint64 {
	c.wanted = true
	return c.sent + 1
}

// tick repeats a check that is late, since it may have been lost.
func (c *leadChecks) tick() { c.wanted = c.wanted || c.passed < c.sent }

// checkLead sends a check, if one is wanted. While answers come in time, it asks no more followers than it needs.
func (l *leader) checkLead() {
	c := &l.checks
	if !c.wanted {
		return
	}
	asked := c.quickest
	lacksWitness := len(l.undated) > 0 && !slices.ContainsFunc(asked, l.isElsewhere)
	if len(asked) == 0 || c.passed < c.sent || c.sent%everybodyOneIn == 0 || lacksWitness {
		asked = l.peers()
	}
	c.wanted = false
	c.sent++
	check := l.joiner.stamp(&wire.Message{Body: &wire.Message_LeadCheck{LeadCheck: &wire.LeadCheck{Term: l.term, Nonce: c.sent}}})
	for _, follower := range asked {
		l.env.Send(follower, check)
	}
}

// heeds is the filter that all of Raft's messages pass, after replica.meet.
func (m *Monitor) heeds(from string, message *wire.Message) bool {
	m.joiner.told(m.idOf(from), message.Instances)
	return m.replica.raft != nil && m.joiner.gate.Heard(m.idOf(from))
}

// answerCheck goes by the term in memory, which rises before any vote is given.
func (m *Monitor) answerCheck(leader string, message *wire.Message) {
	check := message.GetLeadCheck()
	if !m.heeds(leader, message) || check.Term != m.replica.term() {
		return
	}
	answer := &wire.LeadAnswer{Term: check.Term, Nonce: check.Nonce, WallTime: m.env.Wall().UnixNano()}
	m.env.Send(leader, m.joiner.stamp(&wire.Message{Body: &wire.Message_LeadAnswer{LeadAnswer: answer}}))
}

// takeAnswer may end this monitor's lead, as any of Raft's messages may.
func (m *Monitor) takeAnswer(follower string, message *wire.Message) {
	if m.heeds(follower, message) && m.replica.counts(m.idOf(follower)) && m.leader != nil {
		m.leader.countAnswer(follower, message.GetLeadAnswer())
	}
}

func (l *leader) countAnswer(follower string, answer *wire.LeadAnswer) {
	c := &l.checks
	if answer.Term != l.term || answer.Nonce > c.sent || l.check.Refuted() {
		return
	}
	c.answered[follower] = max(c.answered[follower], answer.Nonce)
	l.admitWitnessed(follower, answer)
	if answer.Nonce <= c.passed {
		return
	}
	// An answer stands for all earlier checks too, so each of these followers' marks may now have its majority.
	followers := l.peers()
	slices.SortStableFunc(followers, func(a, b string) int { return cmp.Compare(c.answered[b], c.answered[a]) })
	followers = followers[:len(l.cell.Monitors)/2]
	if passed := c.answered[followers[len(followers)-1]]; passed > c.passed {
		c.passed = passed
		c.quickest = followers
		l.confirmReads(passed)
	}
}
