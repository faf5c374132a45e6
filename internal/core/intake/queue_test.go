package intake

import (
	"testing"

	"ledgerline/internal/core/voter"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

func TestCacheLeasesAreShedBeforeAnythingElse(t *testing.T) {
	s := newStalled()
	s.Receive(leader, &wire.Message{Body: &wire.Message_View{View: &wire.View{Leader: leader.ID, Term: 1, Rules: uint32(meta.NewestRules), Budget: &wire.Budget{Window: 8}}}})
	who := s.connect(meta.Caller{}, NewAccount("ada", false, UserQuota))
	submit := func(ops ...meta.Op) (refused int) {
		for _, op := range ops {
			who.Submit(voter.Request{Op: op, Weight: 5, Call: []byte("call"), To: s})
		}
		return s.replies[meta.Overloaded]
	}
	if refused := submit(meta.OpCache, meta.OpRenewCache, meta.OpStat, meta.OpCreate, meta.OpReleaseCache); refused != 0 {
		t.Errorf("%d were refused that had room, or could wait", refused)
	}
	if refused := submit(meta.OpCache, meta.OpRenewCache); refused != 2 {
		t.Errorf("%d of a grant and a renewal were refused while others waited", refused)
	}
}
