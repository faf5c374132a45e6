package monitor

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

// Every monitor, leader or not, tells the wardens what its own log has
// committed, since a warden obeys only a majority (package custody).

// recentCheckpoints is how far behind a copy may be, for a warden to be shown it.
const recentCheckpoints = 12

func (m *Monitor) answerWarden(warden string, asked *wire.Processes) {
	report := &wire.Custody{AskedAt: asked.AskedAt, Sentences: m.sentences(), Reach: m.reach()}
	wantsToDelete := func(p *wire.Process) bool { return p.SetAside != "" || p.Waiting != "" }
	if slices.ContainsFunc(asked.Processes, wantsToDelete) {
		report.Holdings = m.holdings()
	}
	m.env.Send(warden, &wire.Message{Body: &wire.Message_Custody{Custody: report}})
}

// announceSentences spares an executor that was just ejected the wait for its warden's next question.
func (m *Monitor) announceSentences(c *wire.Control) {
	if len(c.GetEjections()) == 0 && c.GetRetire() == "" {
		return
	}
	message := &wire.Message{Body: &wire.Message_Custody{Custody: &wire.Custody{Sentences: m.sentences(), Reach: m.reach()}}}
	for _, warden := range m.wardens {
		m.env.Send(warden, message)
	}
}

func (m *Monitor) reach() *wire.Reach {
	return &wire.Reach{Certified: m.state.Certified, RecoveredAt: m.state.RecoveredAt}
}

// sentences are copied, since the state changes its own in place.
func (m *Monitor) sentences() (sentences []*wire.Sentence) {
	for _, sentence := range m.state.Sentences {
		sentences = append(sentences, proto.CloneOf(sentence))
	}
	return sentences
}

// holdings returns the statements of the executors that are heard now, and are on this log's chain.
// During a tie there are none, so that nothing is deleted: nobody knows which copies are the sound ones.
func (m *Monitor) holdings() (holdings []*wire.Evidence) {
	if m.state.HasTie() {
		return nil
	}
	for _, executor := range m.cell.Executors {
		heard := m.census.Of(executor.ID)
		holding := heard.Status.GetHolding()
		if m.census.Hears(executor.ID) && m.state.Confirms(holding) && holding.Number+recentCheckpoints >= m.state.Certified {
			holdings = append(holdings, &wire.Evidence{Statement: holding, Certificate: heard.Peer.Certificate})
		}
	}
	return holdings
}
