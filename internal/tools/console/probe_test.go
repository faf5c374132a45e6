package console

import (
	"errors"
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

func await[T any](t *testing.T, p *probe[T]) {
	gatewaytest.Eventually(t, "the reading ends", func() bool {
		p.mu.Lock()
		defer p.mu.Unlock()
		return !p.isReading
	})
}

// settle offers a probe a reading, which it takes if one is due.
func settle[T any](t *testing.T, p *probe[T], now time.Time, value T, reads int, err error) {
	p.refresh(now, func() (T, int, error) { return value, reads, err })
	await(t, p)
}

func TestAProbeRestsForAsLongAsItsReadsCostAndTellsWhatIsOld(t *testing.T) {
	var p probe[int]
	began := time.Unix(1000, 0)
	for _, step := range []struct {
		after        time.Duration
		value, reads int
		err          error
		want         int
		isOld        bool
	}{
		{0, 1, 36_000, nil, 1, false},
		{59 * time.Minute, 2, 1, nil, 1, false},
		{2 * time.Hour, 3, 1, nil, 3, false},
		{2*time.Hour + 9*time.Second, 4, 1, nil, 3, false},
		{3 * time.Hour, 5, 36_000, errors.New("overloaded"), 3, true},
		{3*time.Hour + 59*time.Minute, 6, 1, nil, 3, true},
		{5 * time.Hour, 7, 1, nil, 7, false},
	} {
		now := began.Add(step.after)
		settle(t, &p, now, step.value, step.reads, step.err)
		if r := p.at(now); *r.Value != step.want || r.IsOld != step.isOld {
			t.Fatalf("%+v: it has %d, and old is %v", step, *r.Value, r.IsOld)
		}
	}
	if !p.at(began.Add(6 * time.Hour)).IsOld {
		t.Error("a reading that is overdue passes for the present")
	}
}
