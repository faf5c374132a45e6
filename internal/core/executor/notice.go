package executor

import (
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// notify tells the gateways which feeds a round has changed, if it ends a notice.
func (s *seat) notify(step *step) {
	n := s.notices.Add(step.entry.Number, step.round.WallTime, step.results.Changes, step.cuts != 0)
	if step.leaps() {
		return // it expires cursors without changing their feeds, and the gap wakes every watcher
	}
	// Until the switch, a gateway may be of the last release, which closes a link that brings a notice.
	if n == nil || step.round.Rules < meta.Rules6 {
		return
	}
	m := &wire.Message{Body: &wire.Message_Notice{Notice: n}}
	for _, gateway := range s.gateways {
		s.env.Send(gateway, m)
	}
}
