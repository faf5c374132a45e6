package pebble

import (
	"math/rand/v2"
	"testing"
	"time"

	"ledgerline/meta"
)

// Every timer must first fire in the very call whose horizon reaches its deadline,
// from any level of the wheel, while the horizon creeps, leaps and falls back.
func TestTimersFireOnTime(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	var ts timers
	ts.init(0, 0)
	deadlines, refs := map[uint64]uint64{}, map[uint64]timerRef{}
	var leaseTime uint64
	var now time.Duration
	for id := range uint64(30_000) {
		leaseTime += random.Uint64N([]uint64{3, 3, 300, 1000}[id%4])
		if id%10_000 == 9_999 {
			leaseTime += 3 * leapMillis
		}
		ts.setClock(leaseTime, now)
		deadlines[id] = leaseTime + 1 + random.Uint64N([]uint64{1500, 200_000, meta.MaxTTLMillis}[id%3])
		refs[id] = ts.arm(id, deadlines[id])

		elapsedMillis := random.Uint64N(1200)
		now += time.Duration(elapsedMillis) * time.Millisecond
		horizon := leaseTime + min(elapsedMillis, maxLeadMillis)
		for _, fired := range ts.fired(now, len(refs), nil) {
			if fired.Deadline > horizon || fired.Deadline != deadlines[fired.ID] {
				t.Fatalf("%+v fired at %d", fired, horizon)
			}
			ts.cancel(refs[fired.ID])
			delete(deadlines, fired.ID)
		}
		if id%16 != 0 {
			continue
		}
		for late, deadline := range deadlines {
			if deadline <= horizon {
				t.Fatalf("timer %d, due at %d, had not fired at %d", late, deadline, horizon)
			}
		}
	}
}
