package test

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

const twentyYears = 20 * 365 * 24 * time.Hour

// cellTime returns the time with which the cell stamps a new file.
func (r *rig) cellTime() time.Time {
	r.Helper()
	name := "time-" + strconv.FormatInt(time.Now().UnixNano(), 10)
	return time.Unix(0, r.do(meta.Request{Op: meta.OpCreate, Path: name}).Attr.Ctime)
}

// expectTrueTime fails the test unless the cell's time is this machine's, and is moving.
func (r *rig) expectTrueTime(when string) {
	r.Helper()
	first := r.cellTime()
	r.serve()
	second := r.cellTime()
	if time.Since(second).Abs() > 10*time.Minute || second.Sub(first) < 10*time.Millisecond {
		r.Fatalf("%s, at %v, the cell's time went from %v to %v", when, time.Now(), first, second)
	}
}

// expectTimeInDoubt is expectTrueTime for a cell that must answer reads, and date no write.
func (r *rig) expectTimeInDoubt(when string) {
	r.Helper()
	r.do(meta.Request{Op: meta.OpStat, Path: "/"})
	first := r.awaitAlarm("writes are refused").WallTime
	ctx, cancel := context.WithTimeout(r.Context(), time.Second)
	defer cancel()
	if _, err := r.client.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: when}); err == nil {
		r.Fatalf("%s, a write was taken", when)
	}
	second := r.await("the cell's time to move", func(s cell.Status) bool { return s.WallTime.Sub(first) >= 10*time.Millisecond }).WallTime
	if time.Since(second).Abs() > 10*time.Minute {
		r.Fatalf("%s, at %v, the cell's time went from %v to %v", when, time.Now(), first, second)
	}
}

func (r *rig) awaitAlarm(words string) cell.Status {
	r.Helper()
	return r.await("an alarm that says "+words, func(s cell.Status) bool { return hasAlarm(s, words) })
}

func hasAlarm(s cell.Status, words string) bool {
	return slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, words) })
}

// One machine's clock is wrong for its monitor and its seat, and a variant says the same.
// The other follower is away, so that only two monitors' clocks are read.
func TestALiarAndOneBadClockDoNotMoveTime(t *testing.T) {
	t.Parallel()
	for name, step := range map[string]time.Duration{"ahead": twentyYears, "behind": -twentyYears} {
		t.Run(name, func(t *testing.T) {
			r := start(t, setup{})
			status := r.awaitWhole()
			followers, actives := status.With("follower"), status.With("active")
			r.awaitEffect(r.inject(cell.On(fault.ClockStep, followers[0].ID).By(step)))
			r.inject(cell.On(fault.ClockStep, actives[0].ID).By(step))
			r.inject(cell.InEveryCopy(fault.ClockStep, actives[1].Variant).By(step))
			r.serve()
			// Both good clocks must have been read since the step. One alone could not tell it from time that passed.
			stepped := time.Now()
			r.await("both followers to be heard", func(s cell.Status) bool {
				return len(s.With("follower")) == 2 && s.WallTime.Sub(stepped) > 2*time.Second
			})
			away := r.inject(cell.On(cell.Pause, followers[1].ID).Lasting(untilHealed))
			r.serve()
			r.expectTrueTime("with one good clock and one bad")
			r.heal(away)
			r.expectTrueTime("with two good clocks")
		})
	}
}

func TestAStepOfMoreThanADayWaitsForAnOperator(t *testing.T) {
	const step = 48 * time.Hour
	r := start(t, setup{})
	admin, err := r.client.Admin("")
	r.must(err)
	if admin.AcceptClocks(r.patiently()) == nil {
		t.Error("a step was accepted although there was none")
	}
	for _, n := range r.awaitWhole().Nodes {
		if n.Kind == "monitor" {
			r.inject(cell.On(fault.ClockStep, n.ID).By(step))
		}
	}
	leader := r.awaitAlarm("ledgerline accept-clocks").With("leader")[0]
	r.expectTimeInDoubt("with every clock two days ahead")

	r.awaitRestart(r.inject(cell.On(cell.Kill, leader.ID)))
	r.awaitAlarm("ledgerline accept-clocks")
	r.expectTimeInDoubt("after an election")

	r.must(admin.AcceptClocks(r.patiently()))
	r.await("the alarm to end", func(s cell.Status) bool { return !hasAlarm(s, "accept-clocks") })
	if ahead := time.Until(r.cellTime()); (ahead - step).Abs() > 10*time.Minute {
		t.Errorf("once the step of %v was accepted, the cell was %v ahead", step, ahead)
	}
}

// To the two monitors that are left, this is a pause of an hour through which the other's clock stood still.
func TestAnOperatorNamesTheRightOfTwoClocks(t *testing.T) {
	r := start(t, setup{})
	monitors := slices.DeleteFunc(r.awaitWhole().Nodes, func(n cell.Node) bool { return n.Kind != "monitor" })
	away := r.inject(cell.On(cell.Kill, monitors[0].ID).Lasting(untilHealed))
	r.awaitEffect(away)
	r.serve()
	r.inject(cell.On(fault.ClockStep, monitors[1].ID).By(time.Hour))
	r.awaitAlarm("ledgerline accept-clocks MONITOR")
	r.expectTimeInDoubt("with two clocks an hour apart")
	// An election would end the word, so it is given until it shows.
	r.await("the cell to follow that clock", func(s cell.Status) bool {
		_, _ = r.command("accept-clocks", monitors[2].ID)
		return hasAlarm(s, "the clock of "+monitors[2].ID+" alone")
	})
	r.expectTrueTime("once the right clock is named")
	r.heal(away)
}

// A retention that began before the step was accepted would be short by that step.
func TestACellThatWasOffForDaysDatesNothingByItsOldTime(t *testing.T) {
	const step = 60 * time.Hour
	r := start(t, setup{})
	admin, err := r.client.Admin("")
	r.must(err)
	r.do(meta.Request{Op: meta.OpCreate, Path: "before"})
	monitors := slices.DeleteFunc(r.awaitWhole().Nodes, func(n cell.Node) bool { return n.Kind != "monitor" })
	// Only a process that exists can have its clock set, so the monitors are paused for that.
	var outages []int
	for _, n := range monitors {
		outages = append(outages, r.inject(cell.On(cell.Pause, n.ID).Lasting(untilHealed)))
	}
	for _, n := range monitors {
		r.inject(cell.On(fault.ClockStep, n.ID).By(step))
	}
	for _, n := range monitors {
		outages = append(outages, r.inject(cell.On(cell.Kill, n.ID).Lasting(untilHealed)))
	}
	r.heal(outages...)
	r.awaitAlarm("writes are refused")

	r.do(meta.Request{Op: meta.OpStat, Path: "before"})
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	reply, err := r.client.Do(ctx, &meta.Request{Op: meta.OpCreate, Path: "meanwhile"})
	if err == nil {
		t.Errorf("a file was dated %v, which is %v ago", time.Unix(0, reply.Attr.Ctime), step)
	}
	t.Logf("a write ends with: %v", err)

	r.must(admin.AcceptClocks(r.patiently()))
	if ahead := time.Until(r.cellTime()); (ahead - step).Abs() > 10*time.Minute {
		t.Errorf("once the step of %v was accepted, the cell was %v ahead", step, ahead)
	}
}

// docs/concepts/PROMISES.md: "One bad clock can neither stop wall time nor push it ahead", and "Leases and sessions do expire."
// One follower is away, and the clock of the other stands still.
func TestOneStoppedClockOfTwoStopsNoTime(t *testing.T) { expectTimeToPassBesideAClock(t, 0) }

func expectTimeToPassBesideAClock(t *testing.T, rate float64) {
	const wait = 10 * time.Second
	r := start(t, setup{})
	defer r.abandon()
	followers := r.awaitWhole().With("follower")
	r.inject(cell.On(cell.Kill, followers[0].ID).Lasting(untilHealed))
	r.serve()
	slow := cell.On(fault.ClockRate, followers[1].ID)
	slow.Rate = rate
	r.awaitEffect(r.inject(slow))
	time.Sleep(time.Second)
	session := r.do(meta.Request{Op: meta.OpOpenSession, TTL: 1000}).Session
	first := r.cellTime()
	time.Sleep(wait)
	if passed := r.cellTime().Sub(first); passed < wait/2 {
		t.Errorf("in %v, the cell's wall time moved by %v", wait, passed)
	}
	if _, err := r.client.Do(r.patiently(), &meta.Request{Op: meta.OpKeepAlive, Session: session}); err == nil {
		t.Errorf("a session of 1 s is still alive after %v, in a cell that answers; the status: %v", wait, r.Status())
	}
}
