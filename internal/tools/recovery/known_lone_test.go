//go:build known

package recovery

import "testing"

func TestNoLiarOfThreeExecutorsCanKeepTheFirstCheckpoint(t *testing.T) {
	p := newPast(t).runTo(35)
	recovered := p.expectLog(35, Choices{}, p.folder("e1", 3, 35), p.folder("e2", 2, 35), p.folder("e3", 2, 35))
	if recovered.Trimmed > 2 {
		t.Errorf("the others cannot go on unless e1 serves checkpoint %d", recovered.Trimmed)
	}
}
