package test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

const shortPause = 300 * time.Millisecond

// reasons are those for which each fault costs an active its seat.
var reasons = map[fault.Kind][]string{
	cell.Lie: {"wrong"}, cell.Kill: {"dead"}, cell.WipeDisk: {"dead"}, fault.EarlyTimers: {"early"},
	fault.Hang: {"late"}, cell.Pause: {"late"}, fault.SilentTimers: {"late"},
	fault.WithholdReports: {"late"}, fault.WithholdDigests: {"late"}, fault.WithholdReplies: {"late"},
}

func TestActiveIsReplaced(t *testing.T) {
	t.Parallel()
	for kind, tries := range map[fault.Kind]int{
		cell.Lie: form(2, 20), cell.Kill: form(2, 20),
		fault.Hang: form(1, 5), fault.SilentTimers: form(1, 5), fault.EarlyTimers: form(1, 5), fault.WithholdReplies: form(1, 5),
	} {
		t.Run(string(kind), func(t *testing.T) {
			r := start(t, setup{})
			for range tries {
				r.replace(cell.Of(kind, workload.Active), reasons[kind]...)
				r.awaitRestart(len(r.Account().Incidents) - 1)
				r.serve()
			}
			r.within(time.Second, r.expectNoErrors().Checker.LatestExpiry, "the latest expiry")
		})
	}
}

// These faults rely on how a variant keeps its records and its timers.
func TestFaultsOfStoresAndTimersAreFoundInEveryVariant(t *testing.T) {
	t.Parallel()
	for kind, reason := range map[fault.Kind]string{fault.CorruptState: "wrong", fault.SilentTimers: "late", fault.EarlyTimers: "early"} {
		t.Run(string(kind), func(t *testing.T) {
			r := start(t, setup{})
			var victims []string
			for _, variant := range r.variantsInTurn() {
				victim := r.one("active", variant).ID
				victims = append(victims, victim)
				incident := r.inject(cell.On(kind, victim))
				r.awaitEjection(incident, reason)
				r.awaitRestart(incident)
			}
			r.expectNoErrors()
			r.expectEjectedOnly(victims...)
		})
	}
}

func TestPausesEjectNobody(t *testing.T) {
	r := start(t, setup{})
	for range form(3, 30) {
		for _, active := range r.actives() {
			r.inject(cell.On(cell.Pause, active.ID).Lasting(shortPause))
			time.Sleep(shortPause + 100*time.Millisecond)
		}
	}
	// The same one again and again, with little time to catch up.
	for range form(8, 60) {
		r.inject(cell.On(cell.Pause, r.Status().With("active")[0].ID).Lasting(shortPause))
		time.Sleep(shortPause + 200*time.Millisecond)
	}
	time.Sleep(lateness)
	r.expectNoErrors()
	r.expectEjectedOnly()
}

func TestStallsEjectNobody(t *testing.T) {
	const stall = 3 * time.Second
	r := start(t, setup{})
	for range form(1, 5) {
		r.inject(cell.Of(cell.Pause, cell.EveryMachine).Lasting(stall))
		r.serve()
		r.inject(cell.Of(cell.Pause, workload.MonitorLeader).Lasting(stall))
		time.Sleep(stall)
		for _, n := range r.awaitWhole().Nodes {
			if n.Kind == "monitor" {
				r.inject(cell.On(cell.Pause, n.ID).Lasting(stall))
			}
		}
		time.Sleep(stall + lateness)
		r.serve()
	}
	r.finish()
	r.expectEjectedOnly()
}

func TestSaboteurFramesNobody(t *testing.T) {
	t.Parallel()
	for _, sabotage := range []fault.Kind{fault.WithholdReports, fault.FloodReports, fault.WithholdDigests} {
		t.Run(string(sabotage), func(t *testing.T) {
			r := start(t, setup{})
			for range form(1, 5) {
				for _, mishap := range []cell.Fault{cell.On(cell.Pause, "").Lasting(shortPause), cell.On(cell.Kill, "")} {
					actives := r.actives()
					saboteur := r.inject(cell.On(sabotage, actives[0].ID))
					r.awaitEffect(saboteur)
					mishap.Node = actives[1].ID
					for range 4 {
						if r.inject(mishap); mishap.Kind == cell.Kill {
							break
						}
						time.Sleep(2 * shortPause)
					}
					// A flood gets backpressure, never ejection.
					if reasons := reasons[sabotage]; reasons != nil {
						r.awaitEjection(saboteur, reasons...)
					}
					r.serve()
					r.awaitWhole()
					r.heal(saboteur)
				}
			}
		})
	}
}

func TestPoolRefillsAfterEachFault(t *testing.T) {
	r := start(t, setup{})
	kinds := []fault.Kind{cell.Lie, cell.WipeDisk, cell.Pause, cell.Kill, fault.EarlyTimers, fault.SilentTimers}
	for i := range form(3, 12) {
		kind := kinds[i%len(kinds)]
		r.replace(cell.Of(kind, workload.Active), reasons[kind]...)
		// The account checks the seats' variants in every status.
		if s := r.awaitRestart(i); len(s.With("active")) != 3 || len(s.With("standby")) != 6 {
			t.Errorf("after fault %d: %v", i+1, s)
		}
	}
	r.expectNoErrors()
}

func TestSecondFaultDuringARebuild(t *testing.T) {
	r := start(t, setup{})
	for range form(1, 5) {
		actives := r.actives()
		r.age()
		// A slow network draws the rebuild out. It comes first, or a small rebuild could end before it.
		slow := r.inject(cell.On(fault.Dawdle, actives[0].ID).By(shortPause))
		r.awaitEffect(slow)
		r.replace(cell.On(cell.Lie, actives[0].ID), "wrong")
		rebuilding := r.await("the rebuild", func(s cell.Status) bool { return s.Node(actives[0].ID).Resync != nil })
		// One that has now outvoted its second liar gives up its seat by design. The liar's successor has outvoted none.
		candidates := slices.Concat(actives[1:], rebuilding.With("active"))
		victim := slices.IndexFunc(candidates, func(n cell.Node) bool { return keepsSeat(rebuilding, n.ID) })
		if victim < 0 {
			t.Fatal("no executor keeps its seat during the rebuild")
		}
		r.replace(cell.On(cell.Kill, candidates[victim].ID), "dead")
		r.heal(slow)
	}
	r.expectNoErrors()
}

func TestStandbysTakeOverSeveralSeats(t *testing.T) {
	t.Parallel()
	for _, kind := range []fault.Kind{fault.Hang, cell.Kill} {
		for _, seats := range []int{2, 3} {
			t.Run(fmt.Sprintf("%s/%d", kind, seats), func(t *testing.T) {
				r := start(t, setup{})
				for range form(1, 5) {
					var incidents []int
					for _, active := range r.actives()[:seats] {
						// They stay away, so that only standbys can carry on.
						incidents = append(incidents, r.inject(cell.On(kind, active.ID).Lasting(untilHealed)))
					}
					// The takeover may come first, and then the backlog of the outage may be in the way.
					r.probe(meta.NoMajority, meta.OutcomeUnknown, meta.OK, meta.Overloaded)
					for _, incident := range incidents {
						r.awaitEjection(incident, reasons[kind]...)
					}
					t.Logf("three-way voting returned within %v", r.Account().Restore)
					r.serve()
					r.heal(incidents...)
				}
			})
		}
	}
}
