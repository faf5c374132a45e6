package executor

import (
	"ledgerline/internal/core/notice"
	"ledgerline/internal/core/wire"
)

// notify tells the gateways which cache leases a round has recalled, and which feeds it has changed if it ends a notice.
func (s *seat) notify(step *step) {
	if recalls := notice.Recalls(step.entry.Number, step.results.Changes); recalls != nil {
		s.tellGateways(&wire.Message{Body: &wire.Message_Recalls{Recalls: recalls}})
	}
	n := s.notices.Add(step.entry.Number, step.round.WallTime, step.results.Changes, step.cuts != 0)
	if step.leaps() {
		return // it expires cursors without changing their feeds, and the gap wakes every watcher
	}
	if n == nil {
		return
	}
	s.tellGateways(&wire.Message{Body: &wire.Message_Notice{Notice: n}})
}

func (s *seat) tellGateways(m *wire.Message) {
	for _, gateway := range s.gateways {
		s.env.Send(gateway, m)
	}
}
