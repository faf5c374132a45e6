package disposal

import (
	"testing"
	"time"

	"ledgerline/internal/core/wire"
)

func TestWhenAStoreIsAheadOfTheHistory(t *testing.T) {
	const certifiedAt = int64(time.Hour)
	newest := &wire.Certificate{Number: 50, Round: 500, WallTime: certifiedAt}
	for name, c := range map[string]struct {
		certified, directiveRound uint64
		directiveTime             int64
		recoveredAt               time.Duration
		ahead                     bool
	}{
		"it stopped before its directive":             {certified: 50, directiveRound: 510, directiveTime: certifiedAt + 1},
		"it was sent checkpoints after its directive": {certified: 60, directiveRound: 490, directiveTime: certifiedAt - 1},
		"the history is empty":                        {ahead: true},
		"the history claims many rounds":              {certified: 49, directiveRound: 1 << 40, directiveTime: 1, ahead: true},
		"a forged history has run on past it":         {certified: 60, ahead: true},
		"one that began anew has":                     {certified: 60, directiveRound: 10, directiveTime: certifiedAt + 1, ahead: true},
		"a recovery has given its checkpoints up":     {certified: 60, directiveRound: 10, directiveTime: certifiedAt + 1, recoveredAt: 2 * time.Hour},
		"the recovery is older than its checkpoints":  {certified: 60, directiveRound: 10, directiveTime: certifiedAt + 1, recoveredAt: time.Minute, ahead: true},
		"the recovered history has not come that far": {certified: 49, directiveRound: 510, recoveredAt: 2 * time.Hour, ahead: true},
	} {
		report := &wire.DisposalReport{
			Directives: []*wire.Directive{{Id: "a1", Decommissioned: 1, Round: c.directiveRound, WallTime: c.directiveTime}},
			Reach:      &wire.Reach{Certified: c.certified, RecoveredAt: uint64(c.recoveredAt.Milliseconds())},
		}
		cell := cellOf("a1 b1 c1")
		reports := Reports{"m1": report, "m2": report}
		if reports.Lack(cell, "a1", newest) != c.ahead {
			t.Errorf("where %s, the store is ahead: %v", name, !c.ahead)
		}
		if reports.Lack(cell, "a1", nil) {
			t.Errorf("where %s, a store that proves nothing is kept", name)
		}
		if !(Reports{"m1": report}).Lack(cell, "a1", newest) {
			t.Errorf("where %s, one monitor's word was enough", name)
		}
	}
}
