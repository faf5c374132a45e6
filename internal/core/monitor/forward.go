package monitor

import (
	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// A cell has been brought forward once it needs nothing of the rules that this release has dropped. A log that shows
// otherwise is either an older cell's or a stale copy. Only another monitor can tell which, so a monitor does not start
// on it until its warden has heard one that has been brought forward (journal/dropping-old-releases.md).

// checkBroughtForward returns a node.ErrForeign that names the operator's next step.
func (m *Monitor) checkBroughtForward() error {
	if m.state.Round == 0 {
		return nil
	}
	err := node.CheckRules(wire.RulesOf(m.state))
	if err == nil && m.mayReplayOlderRules() {
		return node.ErrJustSwitched
	}
	return err
}

// mayReplayOlderRules looks at the first round after the trimmed checkpoint. No seat or replay starts before that, and rules never fall.
func (m *Monitor) mayReplayOlderRules() bool {
	if len(m.past.rounds) == 0 {
		return false
	}
	first := m.past.round(max(m.state.Checkpoint(m.state.Trimmed).GetRound()+1, m.past.rounds[0].Number))
	if first == nil {
		return false
	}
	round := new(wire.Round)
	_ = proto.Unmarshal(first.Round, round) // it has been applied
	return wire.RulesOf(round) < meta.OldestRules
}

// checkFitToLead is for a monitor that began with an empty log, and so passed at its start whatever its cell is.
func (m *Monitor) checkFitToLead() error {
	if m.state.Round == 0 && m.cell.MayNeedMigration {
		return node.ErrOlderImport
	}
	return m.checkBroughtForward()
}

// forwardTo is what a warden is told. It names the rules, since another release may be brought forward to others.
func (m *Monitor) forwardTo() meta.Rules {
	m.isForward = m.isForward || m.state.Round > 0 && m.checkBroughtForward() == nil
	if !m.isForward {
		return 0
	}
	return meta.OldestRules
}
