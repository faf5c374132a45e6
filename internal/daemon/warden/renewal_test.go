package warden

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
)

// viewOfAnUpgrade shows a whole cell in which only e2 has been upgraded.
func viewOfAnUpgrade() *wire.View {
	member := func(id string, role wire.Member_Role) *wire.Member {
		return &wire.Member{Id: id, Role: role, Process: &wire.Process{Pid: 1, Life: 1, Outdated: id != "e2"}}
	}
	return &wire.View{Voting: wire.SeatCount, Members: []*wire.Member{
		member("e1", wire.Member_ACTIVE), member("e2", wire.Member_STANDBY), member("e3", wire.Member_STANDBY),
		member("e4", wire.Member_STANDBY), member("m1", wire.Member_LEADER),
	}}
}

func TestOneNodeAtATimeRestartsAndOnlyInAWholeCell(t *testing.T) {
	for trouble, test := range map[string]struct {
		cause func(view *wire.View, upgraded *wire.Member)
		next  string
	}{
		"none":                 {cause: func(*wire.View, *wire.Member) {}, next: "e3"},
		"a node is down":       {cause: func(_ *wire.View, m *wire.Member) { m.Role = wire.Member_DOWN }},
		"a node has exited":    {cause: func(_ *wire.View, m *wire.Member) { m.Process.Pid = 0 }},
		"a copy is rebuilding": {cause: func(_ *wire.View, m *wire.Member) { m.Role = wire.Member_REBUILDING }},
		"a copy is flushing":   {cause: func(_ *wire.View, m *wire.Member) { m.Status = &wire.Status{Phase: wire.Status_WHOLE} }},
		"two seats are voting": {cause: func(v *wire.View, _ *wire.Member) { v.Voting-- }},
	} {
		view := viewOfAnUpgrade()
		test.cause(view, view.Members[1])
		for _, m := range view.Members {
			_, turn := turnOf(m.Id, m.Process.Life, view)
			if m.Process.Outdated && turn != (m.Id == test.next) {
				t.Errorf("when the trouble is %q, it is the turn of %s: %v", trouble, m.Id, turn)
			}
		}
	}
}

func TestAKeyOfANewSeriesKeepsItsIncarnation(t *testing.T) {
	check := (&machine{t: t}).check
	w, err := Open(t.TempDir())
	check(err)
	defer w.Close()
	sv := &supervisor{warden: w, group: &cellGroup{name: "cell-0"}, node: cluster.Node{ID: "e1", Kind: node.Executor, Variant: "a"}, log: w.log}
	identity := sv.identity(7)
	sv.credentials, _, err = w.keyOf(identity)
	check(err)
	newKeys := w.Authority().RotateKeys()
	newAuthority, err := newKeys.Retire().RotateAuthority()
	check(err)
	for _, authority := range []*pki.Authority{newKeys, newAuthority} {
		old := sv.credentials
		check(sv.followRotation(authority, identity.Incarnation))
		stated, err := pki.NodeOf(sv.credentials.Certificate)
		check(err)
		if sv.credentials.Key.Equal(old.Key) {
			t.Error("the key was not replaced")
		}
		onDisk := Incarnation(w.dir, sv.identity(1))
		if stated != identity || onDisk != identity.Incarnation {
			t.Errorf("%+v became %+v, and incarnation %d on disk", identity, stated, onDisk)
		}
	}
}
