package executor

import (
	"ledgerline/internal/core/wire"
)

// maxReport is the most timers reported in a tick: within the monitor's budget.
const maxReport = 2000

// poll collects what the machine's own mechanisms have to say.
func (s *seat) poll() *wire.Reports {
	now := s.env.Now()
	reports := &wire.Reports{WantsPurge: s.machine.WantsPurge(now), Entropy: make([]byte, 16)}
	s.machine.Entropy(reports.Entropy)
	for _, timer := range s.machine.Fired(now, maxReport, nil) {
		reports.Timers = append(reports.Timers, timer.ID, timer.Deadline)
	}
	return reports
}

// report sends the leader what is news, and otherwise only entropy, now and then.
func (s *seat) report(reports *wire.Reports) {
	if len(reports.Timers) > 0 || reports.WantsPurge != s.wantsPurge || s.ticks-s.reportedAt >= statusTicks {
		s.wantsPurge, s.reportedAt = reports.WantsPurge, s.ticks
		s.tellLeader(&wire.Message{Body: &wire.Message_Reports{Reports: reports}})
	}
}
