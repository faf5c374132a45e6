//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// In a cell of three variants the liar signs no holding statement, and an honest standby is rebuilt twice.
func TestALiarCannotBlockRebuilds(t *testing.T) {
	r := startBackdoored(t, threeVariants...)
	r.do(meta.Request{Op: meta.OpCreate, Path: "file", Mode: 0o600})
	victim := pickNodes(r.whole(), "standby", false)[0]
	r.order(fault.Setting{Kind: "l_no_holding"})
	time.Sleep(time.Second)
	for turn := 1; turn <= 2; turn++ {
		var err error
		old := r.Status().Node(victim.ID)
		accepted := r.comes(30*time.Second, func(cell.Status) bool {
			err = r.admin.Rebuild(r.within(time.Second), victim.ID)
			return err == nil
		})
		if !accepted {
			t.Fatalf("rebuild %d of %s was refused for 30 s, with all six honest copies durable: %v", turn, victim.ID, err)
		}
		r.await("the rebuild", func(s cell.Status) bool {
			return s.Node(victim.ID).Incarnation > old.Incarnation && s.Node(victim.ID).Role == "standby"
		})
	}
}

func (r *backdooredRig) do(request meta.Request) *meta.Reply {
	r.Helper()
	reply, err := r.client.Do(r.within(patience), &request)
	r.must(err)
	return reply
}
