package health

import (
	"testing"
	"time"
)

func TestATrialThatNeverEndsRaisesAnAlarm(t *testing.T) {
	for beganAt, want := range map[time.Time]bool{time.Now().Add(time.Hour): false, time.Now().Add(-2 * trialTime): true} {
		trial := StoreTrial{ended: make(chan struct{}), beganAt: beganAt}
		extras := Extras{Trial: trial.outcome(t.Context(), nil)}
		if extras.Trial == nil || extras.TakesNoSaves() != want {
			t.Errorf("a trial that began at %v gives %v", beganAt, extras.Trial)
		}
	}
}
