package mount

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func TestAMountForgetsWhatTheCellHasLost(t *testing.T) {
	r := newRig(t)
	m, there := r.mount(), r.mount()
	r.ok(there.write("f", "first"))
	records := r.cell.Copy()
	r.ok(there.write("f", "the lost one"))
	r.holds(m.path("f"), "the lost one")
	r.cell.Recover(records)
	gatewaytest.Eventually(t, "the end of the cache's leases", func() bool { return must(os.Stat(m.path("f"))).Size() == 5 })
	r.holds(m.path("f"), "first")
	r.ok(m.write("f", "third"))
	r.holds(there.path("f"), "third")
}

// The cell loses the round of a lock, and keeps the session and the handle by which it was taken.
func TestALockThatTheCellHasLostGuardsNothing(t *testing.T) {
	for name, isStopped := range map[string]func(r *rig, m *Mount, held, other *os.File) bool{
		"a save": func(_ *rig, _ *Mount, held, _ *os.File) bool {
			_, err := held.WriteAt([]byte("one"), 0)
			return err != nil || held.Sync() != nil
		},
		"a save of another file": func(_ *rig, m *Mount, _, _ *os.File) bool { return m.write("g", "one") != nil },
		"a removal":              func(_ *rig, m *Mount, _, _ *os.File) bool { return os.Remove(m.path("g")) != nil },
		"a removal in another cell": func(_ *rig, m *Mount, _, _ *os.File) bool {
			return os.Remove(m.path("v/h")) != nil
		},
		"a removal under a later lock": func(_ *rig, m *Mount, _, other *os.File) bool {
			for _, l := range m.fs.cell.leases.newestByCell() {
				l.confirmedAt.Add(-int64(shortestLoss)) // a real loss takes that long
			}
			return unix.Flock(int(other.Fd()), unix.LOCK_EX) != nil || os.Remove(m.path("g")) != nil
		},
		"a read": func(r *rig, m *Mount, held, _ *os.File) bool {
			gatewaytest.Eventually(r.T, "the mount has noticed", func() bool { return len(m.fs.cell.leases.newestByCell()) == 0 })
			_, err := held.ReadAt(make([]byte, 1), 0)
			return err != nil
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			if name == "a removal in another cell" {
				r.addVolume()
				r.ok(r.mount().write("v/h", "old"))
			}
			m := r.mount()
			r.ok(m.write("f", "old"))
			r.ok(m.write("g", "old"))
			held, other := r.openWith(m.path("f"), os.O_RDWR), r.open(m.path("other"))
			records := r.cell.Copy()
			r.ok(unix.Flock(int(held.Fd()), unix.LOCK_EX))
			r.cell.Recover(records)
			if !isStopped(r, m, held, other) {
				t.Error("it succeeded")
			}
		})
	}
}
