package test

import (
	"fmt"
	"testing"
	"time"

	"ledgerline/internal/lab/attack"
	"ledgerline/internal/lab/drill"
)

// executorMiB is what each executor is given, and so the most that an attack may make it hold.
const executorMiB = 2048

// underAttack names the memory, which would otherwise follow the machine's.
var underAttack = setup{up: []string{"--executor-memory", fmt.Sprint(executorMiB, "MiB")}, load: drill.Load{OpsPerS: 100}}

// attack judges everything but times, which "ledgerline-lab attack" does on a quiet machine.
func (r *rig) attack(users int, names ...string) {
	attacks, err := attack.Named(names...)
	r.must(err)
	trial := attack.Trial{
		Cell: r.Cell, Scratch: r.TempDir(), Names: users, BystanderPerS: form(100.0, 1000),
		Scale: form(0.02, 1), Duration: form(300*time.Millisecond, 10*time.Second),
	}
	r.must(trial.Run(r.Context(), attacks, func(outcome attack.Outcome) {
		r.T.Log(outcome.Line(attack.Outcome{}))
		for _, violation := range outcome.Violations(attack.Outcome{}, attack.Limits{Names: users, ExecutorMiB: executorMiB}) {
			r.Error(violation)
		}
	}))
	r.serve()
	r.expectEjectedOnly()
}

func TestOneHostileUserExhaustsNothingAndEjectsNobody(t *testing.T) {
	r := start(t, underAttack)
	r.attack(1)
	r.expectNoErrors()
}

func TestAHundredHostileUsersEjectNobody(t *testing.T) {
	r := start(t, underAttack)
	r.attack(100, form([]string{"creates", "symlink-renames", "light-events", "pages", "handles"}, nil)...)
}
