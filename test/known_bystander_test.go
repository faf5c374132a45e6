//go:build known

package test

import (
	"testing"
	"time"

	"ledgerline/internal/lab/attack"
)

// The attack "none" is the control, which shows whether the machine is quiet enough to tell.
func TestNoAttackMoreThanDoublesAnArrivingBystandersP99(t *testing.T) {
	c := startCellOfUsers(t, smallCell...)
	attacks, err := attack.Named("none", "creates", "bursts", "light-events", "xattr-writes")
	setUp(t, err)
	trial := attack.Trial{Cell: c.Cell, Scratch: t.TempDir(), Names: 1, BystanderPerS: 1000, Scale: 1, Duration: 5 * time.Second, Ambush: true}
	var calm attack.Outcome
	setUp(t, trial.Run(t.Context(), attacks, func(outcome attack.Outcome) {
		if outcome.Attack == attack.Calm {
			calm = outcome
		}
		t.Log(outcome.Line(calm))
		switch slowdown := outcome.Slowdown(calm); {
		case slowdown <= 2:
		case outcome.Attack == "none":
			t.Fatal("the machine is too noisy to tell")
		default:
			t.Errorf("%s raised the bystander's p99 by %.1f times", outcome.Attack, slowdown)
		}
	}))
}
