package warden

import (
	"os"
	"path/filepath"
	"testing"

	"ledgerline/internal/core/wire"
)

func TestAStoreKeepsItsIncarnationWhenItsKeyIsLost(t *testing.T) {
	m := newMachine(t)
	other := m.after("e2", nil)
	m.direct("e1", 1, 0)
	m.await("e1", func(p *wire.Process) bool { return p.Incarnation == 2 && p.Pid != 0 })
	last, kept := m.leave("e1", "data")
	m.stop()
	m.check(os.RemoveAll(filepath.Join(m.dir, "keys", m.layout.Cells[0].Name)))
	label, err := os.ReadFile(filepath.Join(last.Dir, labelName))
	m.check(err)
	m.check(os.WriteFile(filepath.Join(other.Dir, labelName), label, 0o600))
	m.start()
	if p := m.after("e1", last); p.Incarnation != 2 || !kept() {
		t.Errorf("it became %v; data kept: %v", p, kept())
	}
	if p := m.after("e2", other); p.Incarnation != 1 {
		t.Errorf("with the label of another executor, it became %v", p)
	}
}
