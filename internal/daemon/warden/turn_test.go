package warden

import (
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/wire"
)

// viewOf shows a cell in which only some nodes are outdated. An executor's variant is its first letter.
func viewOf(outdated string, troubles ...string) *wire.View {
	view := new(wire.View)
	add := func(role wire.Member_Role, ids string) {
		for _, id := range strings.Fields(ids) {
			m := &wire.Member{Id: id, Role: role, Process: &wire.Process{Pid: 1, Instance: 1, Outdated: strings.Contains(outdated, id)}}
			if role == wire.Member_ACTIVE || role == wire.Member_STANDBY {
				m.Variant = id[:1]
			}
			view.Members = append(view.Members, m)
		}
	}
	add(wire.Member_LEADER, "m1")
	add(wire.Member_FOLLOWER, "m2 m3")
	add(wire.Member_SERVING, "g1 g2")
	add(wire.Member_ACTIVE, "a1 b1 c1")
	add(wire.Member_STANDBY, "a2 b2 c2 a3 b3")
	for _, trouble := range troubles {
		id, what, _ := strings.Cut(trouble, " ")
		m := view.Members[slices.IndexFunc(view.Members, func(m *wire.Member) bool { return m.Id == id })]
		afflictions[what](m)
	}
	return view
}

var afflictions = map[string]func(*wire.Member){
	"down":       func(m *wire.Member) { m.Role = wire.Member_DOWN },
	"exited":     func(m *wire.Member) { m.Process.Pid = 0 },
	"rebuilding": func(m *wire.Member) { m.Role = wire.Member_REBUILDING },
	"flushing":   func(m *wire.Member) { m.Status = &wire.Status{Phase: wire.Status_WHOLE} },
	"lagging":    func(m *wire.Member) { m.LagMs = votingLagMs },
}

func whoseTurn(view *wire.View) string {
	var ids []string
	for _, m := range view.Members {
		_, turn := turnOf(m.Id, m.Process.Instance, view)
		if turn && m.Process.Outdated {
			ids = append(ids, m.Id)
		}
	}
	return strings.Join(ids, " ")
}

func expectTurn(t *testing.T, want, outdated string, troubles ...string) {
	t.Helper()
	got := whoseTurn(viewOf(outdated, troubles...))
	if got != want {
		t.Errorf("with %s outdated and %q, it is the turn of %q; want %q", outdated, troubles, got, want)
	}
}

var waysToBeAway = []string{"down", "exited", "rebuilding", "flushing"}

func TestMonitorsAndGatewaysRestartOneAtATime(t *testing.T) {
	expectTurn(t, "m2", "m1 m2 m3 g1 g2")
	expectTurn(t, "g1", "m1 g1 g2")
	expectTurn(t, "m1", "m1 a1 a2")
	for _, away := range waysToBeAway {
		expectTurn(t, "", "m1 m3 g1 g2", "m2 "+away)
		expectTurn(t, "", "a1 a2", "m2 "+away)
		expectTurn(t, "", "m1 m2 m3 g2", "g1 "+away)
		expectTurn(t, "m2", "m1 m2 m3 g1 g2", "a2 "+away, "b2 "+away)
	}
	expectTurn(t, "m3", "m1 m2 m3 g1 g2", "m3 down")
}

func TestExecutorsWaitForTwoVariantsAndNeverForOne(t *testing.T) {
	expectTurn(t, "a2 a3", "a1 b1 c1 a2 b2 c2 a3 b3")
	for _, away := range waysToBeAway {
		expectTurn(t, "b2 b3", "a1 b1 c1 b2 c2 b3", "a2 "+away, "a3 "+away, "a1 lagging")
		expectTurn(t, "a3", "a1 b1 c1 b2 c2 a3 b3", "a2 "+away)
		expectTurn(t, "", "a1 b1 c1 c2 a3 b3", "a2 "+away, "b2 "+away)
		expectTurn(t, "", "a1 b1 c1", "a2 "+away, "b2 "+away)
		expectTurn(t, "a2 b2", "a2 b2", "a2 "+away, "b2 "+away)
	}
}

func TestASeatRestartsOnlyIfTheCellCanDoWithoutIt(t *testing.T) {
	expectTurn(t, "a1", "a1 b1 c1")
	expectTurn(t, "b1", "b1 c1", "a1 lagging")
	expectTurn(t, "c1", "c1", "c2 down", "c1 lagging")
	expectTurn(t, "", "c1", "c2 down", "a1 lagging")
}
