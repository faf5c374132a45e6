package flow

import (
	"testing"
	"time"

	"ledgerline/meta"
)

func TestAnIdleArchiverIsNoCompany(t *testing.T) {
	for _, c := range []struct {
		op            meta.Op
		admin, counts bool
	}{{meta.OpAudit, true, false}, {meta.OpStat, true, true}, {meta.OpAudit, false, true}} {
		q := NewQueue[int](nil, func() time.Duration { return 0 })
		q.Passes(&Name[int]{Pace: NewPace("other", c.admin)}, CostOf(c.op, 1, 0))
		user := NewPace("user", false)
		if q.HasOthers(&user) != c.counts {
			t.Errorf("%+v: the user has company: %v", c, !c.counts)
		}
	}
}
