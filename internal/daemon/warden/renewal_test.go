package warden

import (
	"testing"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
)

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
		onDisk := Incarnation(w.dir, authority.Trust(), sv.identity(1))
		if stated != identity || onDisk != identity.Incarnation {
			t.Errorf("%+v became %+v, and incarnation %d on disk", identity, stated, onDisk)
		}
	}
}

func TestANodeThatStaysDownHoldsNoRotationUp(t *testing.T) {
	w, err := Open(t.TempDir())
	(&machine{t: t}).check(err)
	defer w.Close()
	old, rotated := w.Authority(), w.Authority().RotateKeys()
	sv := &supervisor{group: new(cellGroup), state: state{build: build{series: old.Trust().Series}}}
	sv.group.config.Store(&config{authority: rotated})
	for pid, want := range map[int]*pki.Authority{7: old, 0: rotated} {
		sv.state.pid = pid
		got := sv.describe().KeySeries
		if got != want.Trust().Series.Newest {
			t.Errorf("with process %d, it is said to have a key of series %d", pid, got)
		}
	}
}
