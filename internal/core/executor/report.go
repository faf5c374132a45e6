package executor

import (
	"slices"
	"time"

	"ledgerline/internal/core/wire"
)

// maxReport is the most timers reported in a tick: within the monitor's budget.
const maxReport = 2000

// poll collects what the machine's own mechanisms have to say.
func (s *seat) poll(now time.Duration) *wire.Reports {
	reports := &wire.Reports{WantsPurge: s.machine.WantsPurge(now), Entropy: make([]byte, 16)}
	s.machine.Entropy(reports.Entropy)
	s.fired = s.machine.Fired(now, maxReport, s.fired[:0])
	reports.Timers = slices.Grow(reports.Timers, 2*len(s.fired))
	for _, timer := range s.fired {
		reports.Timers = append(reports.Timers, timer.ID, timer.Deadline)
	}
	return reports
}

// polled sends the leader at once what is news.
func (s *seat) polled(reports *wire.Reports, at time.Duration) {
	s.firings.polled(reports.Timers, at)
	news := len(reports.Timers) > 0 || reports.WantsPurge != s.wantsPurge
	s.wantsPurge = reports.WantsPurge
	s.entropy = reports.Entropy
	s.lastFired = append(s.lastFired, reports.Timers...)
	s.lastFired = s.lastFired[max(len(s.lastFired)-2*maxReport, 0):]
	if news {
		s.report(reports.Timers)
	}
}

// reportAgain repeats what a broken link may have lost, since a timer that has been decided fires no more.
func (s *seat) reportAgain() {
	if len(s.lastFired) > 0 {
		s.report(slices.Clone(s.lastFired))
	}
}

// report carries the mark that the leader judges by, so it is also sent while a slow round holds up the polls.
func (s *seat) report(timers []uint64) {
	s.reportedAt = s.ticks
	reports := &wire.Reports{Timers: timers, WantsPurge: s.wantsPurge, Entropy: s.entropy, ReportedThrough: s.firings.reportedThrough()}
	s.tellLeader(&wire.Message{Body: &wire.Message_Reports{Reports: reports}})
}
