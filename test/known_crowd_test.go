//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/internal/lab/drill"
	"ledgerline/meta"
)

// journal/bugs/J86-a-starved-gateway.md explains this.
func TestAStarvedCellRefusesWhatItCannotDo(t *testing.T) {
	r := start(t, setup{load: drill.Load{OpsPerS: 200, Sessions: 20}})
	r.do(meta.Request{Op: meta.OpMkdir, Path: "offered", Mode: 0o777})
	connection := r.administrator("heavy")
	defer r.starve()()
	if sum := r.offer(connection, "heavy", 2*starvedLoad, 8*time.Second); sum.unknown > sum.refused/100 {
		t.Errorf("%d writes had an unknown outcome, and %d were refused", sum.unknown, sum.refused)
	}
}
