package monitor

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

// Every monitor, leader or not, tells the wardens what its own log has
// committed, since a warden obeys only a majority (package disposal).

// recentCheckpoints is how far behind a copy may be, for a warden to be shown it.
const recentCheckpoints = 12

func (m *Monitor) answerWarden(warden string, asked *wire.Processes) {
	report := &wire.DisposalReport{AskedAt: asked.AskedAt, Directives: m.directives(), Reach: m.reach(), ForwardTo: uint32(m.forwardTo())}
	report.Life = m.state.CommittedLife()
	m.describeLayout(report, asked)
	wantsToDelete := func(p *wire.Process) bool { return p.SetAside != "" || p.Waiting != "" }
	if slices.ContainsFunc(asked.Processes, wantsToDelete) {
		report.DurabilityProofs = m.proofs()
		report.Suspects, report.Undisputed = m.state.AwaitingAudit()
	}
	m.env.Send(warden, &wire.Message{Body: &wire.Message_DisposalReport{DisposalReport: report}})
}

// announceDirectives spares an executor that was just ejected the wait for its warden's next question.
func (m *Monitor) announceDirectives(c *wire.Control) {
	if len(c.GetEjections()) == 0 && c.GetRetire() == "" {
		return
	}
	report := &wire.DisposalReport{Directives: m.directives(), Reach: m.reach(), KeepsLayouts: true, LayoutSerial: m.state.Layout.GetSerial()}
	message := &wire.Message{Body: &wire.Message_DisposalReport{DisposalReport: report}}
	for _, warden := range m.wardens {
		m.env.Send(warden, message)
	}
}

func (m *Monitor) reach() *wire.Reach {
	return &wire.Reach{Certified: m.state.Certified, RecoveredAt: m.state.RecoveredAt}
}

// directives are copied, since the state changes its own in place.
func (m *Monitor) directives() (directives []*wire.Directive) {
	for _, directive := range m.state.Directives {
		directives = append(directives, proto.CloneOf(directive))
	}
	return directives
}

// proofs returns the statements of the executors that are heard now, and are on this log's chain.
// During a tie there are none, so that nothing is deleted: nobody knows which copies are the sound ones.
func (m *Monitor) proofs() (proofs []*wire.Evidence) {
	if m.state.HasTie() {
		return nil
	}
	for _, executor := range m.cell.Executors {
		heard := m.census.Of(executor.ID)
		durability := heard.Status.GetDurability()
		if m.census.Hears(executor.ID) && m.state.Confirms(durability) && durability.Number+recentCheckpoints >= m.state.Certified {
			proofs = append(proofs, &wire.Evidence{Statement: durability, Certificate: heard.Peer.Certificate})
		}
	}
	return proofs
}
