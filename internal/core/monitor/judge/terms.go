package judge

import (
	"math"

	"ledgerline/internal/core/monitor/census"
)

// A monitor begins a new term whenever a follower may have forgotten its word, which one that
// keeps crashing does again and again. So the standings go on from where its last term left them.

func (j *Judge) noteConduct(t *tenure) {
	conduct := census.Conduct{Epoch: t.Epoch, Overdue: t.OverdueTicks, Silence: t.Silence, ProvedFor: t.provedFor}
	if t.OverdueTicks > 0 && j.now-t.behindAt <= LateTicks {
		conduct.OwingFor = j.now - t.OwingSince
	}
	if t.Proved {
		conduct.ProvedFor = j.now - t.ProvedAt
	}
	j.census.NoteConduct(t.Executor, conduct)
}

func (j *Judge) resume(t *tenure) {
	conduct := j.census.ConductIn(t.Seat)
	t.OverdueTicks, t.Silence, t.provedFor = conduct.Overdue, conduct.Silence, conduct.ProvedFor
	t.OwingSince = j.now - conduct.OwingFor
	if t.Silence >= BehindTicks {
		t.behindAt = j.now // that silence has been charged
	}
}

// prove is for a tenure's first fresh vote of this term that another variant matches.
func (j *Judge) prove(t *tenure) {
	t.Proved = true
	t.ProvedAt = j.now - t.provedFor
	if t.provedFor == 0 || j.state.Holds(t.Executor) {
		return
	}
	// Its pace is measured from here, since little was due before.
	for i := range t.pace.lags {
		t.pace.lags[i] = math.MaxInt32
	}
}
