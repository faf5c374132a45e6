package warden

import (
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

func TestARestartWaitsForASuccessorOnlyWhileTheLeaderAsksAndForASecond(t *testing.T) {
	holding := func(usedPercent uint32) *wire.View {
		return &wire.View{Seats: []*wire.Seat{{Executor: "e1"}}, Voting: wire.SeatCount, Budget: &wire.Budget{UsedPercent: usedPercent}}
	}
	for name, test := range map[string]struct {
		view *wire.View
		// repeated is for how long the leader goes on sending that view.
		repeated, least, most time.Duration
	}{
		"the leader asks for ever":     {&wire.View{SuccessorFirst: true}, time.Minute, time.Second, time.Second},
		"the leader falls silent":      {&wire.View{SuccessorFirst: true}, 0, leaderSilence, leaderSilence + successorCheck},
		"the holder of a busy cell":    {holding(90), time.Minute, time.Second, time.Second},
		"the holder of a cell at ease": {holding(10), time.Minute, 0, 0},
		"no view":                      {nil, 0, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			sv := &supervisor{group: new(cellGroup)}
			sv.node.ID, sv.node.Kind = "e1", node.Executor
			began := time.Now()
			sv.group.shownView.Store(&dated[wire.View]{test.view, began.Add(test.repeated)})
			sv.awaitSuccessor(t.Context())
			took := time.Since(began)
			if took < test.least || took > test.most {
				t.Errorf("%s: it waited for %v", name, took)
			}
		})
	}
}
