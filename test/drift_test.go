package test

import (
	"errors"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/drill"
	"ledgerline/meta"
)

func TestDriftIsReal(t *testing.T) {
	t.Parallel()
	for _, kind := range []fault.Kind{fault.OwnLeaseTimers, fault.OwnSessionTimers, fault.OwnPurges, fault.OwnEntropy} {
		t.Run(string(kind), func(t *testing.T) {
			// With more sessions than one purge visits, each purge moves the cursor.
			r := start(t, setup{load: drill.Load{Sessions: meta.PurgeSessions + 100}})
			defer r.abandon()
			began := time.Now()
			var drifts []int
			for _, variant := range r.Status().Variants() {
				drifts = append(drifts, r.inject(cell.InEveryCopy(kind, variant)))
			}
			r.awaitAnyEffect("a variant without a seat executes nothing", drifts...)
			r.await("healthy variants to disagree", func(s cell.Status) bool {
				outvoted := slices.ContainsFunc(r.Account().Ejections, func(e cell.Ejection) bool { return e.Reason == "wrong" })
				return outvoted || slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, "no two variants agree") })
			})
			r.within(10*time.Second, time.Since(began), "the variants disagreed after")
		})
	}
}

func TestRacingExpiriesNeverDrift(t *testing.T) {
	r := start(t, setup{})
	r.do(meta.Request{Op: meta.OpCreate, Path: "raced"})
	session, err := r.client.OpenSession(r.patiently(), time.Hour)
	r.must(err)
	var racers sync.WaitGroup
	var won, lost atomic.Int64
	end := time.Now().Add(form(5*time.Second, 10*time.Minute))
	for racer := range form[uint64](50, 500) {
		random := rand.New(rand.NewPCG(uint64(*seed), racer))
		racers.Go(func() {
			const ttl = 50
			var lease uint64
			for time.Now().Before(end) {
				request := meta.Request{Op: meta.OpRenew, Lease: lease, TTL: ttl}
				if lease == 0 {
					request = meta.Request{Op: meta.OpAcquire, Path: "raced", LeaseMode: meta.Shared, TTL: ttl}
				}
				switch reply, err := session.Do(t.Context(), &request); {
				case errors.Is(err, meta.LeaseLost):
					lost.Add(1)
					lease = 0
					continue
				case err != nil:
					t.Error(err)
					return
				case lease == 0:
					lease = reply.Lease.ID
				default:
					won.Add(1)
				}
				time.Sleep((ttl+meta.GraceMillis-25)*time.Millisecond + time.Duration(random.Int64N(int64(50*time.Millisecond))))
			}
		})
	}
	racers.Wait()
	// A void decision is a renewal that came between the timers and the decision.
	counters := r.await("a renewal to void a decision", func(s cell.Status) bool { return s.Counters.Voided > 0 }).Counters
	t.Logf("%d renewals won their race and %d lost it; %d of %d decisions were void", won.Load(), lost.Load(), counters.Voided, counters.Decisions)
	if lost.Load() == 0 {
		t.Error("no renewal lost its race")
	}
	r.expectNoErrors()
}

func TestReleaseHoldsNoSwitch(t *testing.T) {
	for _, tags := range []string{"", "faults"} {
		printed, err := exec.Command("go", "list", "-tags", tags, "-f", "{{.ImportPath}} {{.Deps}}", "../cmd/...").Output()
		if err != nil {
			t.Fatal(err)
		}
		for line := range strings.Lines(string(printed)) {
			// The lab gives the orders, and is no part of a cell.
			program, imports, _ := strings.Cut(line, " ")
			if linked := strings.Contains(imports, "ledgerline/internal/fault"); linked != (tags != "") && !strings.HasSuffix(program, "-lab") {
				t.Errorf("built with tags %q, %s links package fault: %v", tags, program, linked)
			}
		}
	}
}
