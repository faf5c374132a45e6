package test

import (
	"strconv"
	"testing"
	"time"

	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/workload"
	"ledgerline/meta"
)

func TestMonitorLeaderKilled(t *testing.T) {
	r := start(t, setup{})
	r.do(meta.Request{Op: meta.OpCreate, Path: "held"})
	session, err := r.client.OpenSession(r.patiently(), 5*time.Second)
	r.must(err)
	held, err := session.Do(r.patiently(), &meta.Request{Op: meta.OpAcquire, Path: "held", LeaseMode: meta.Exclusive, TTL: meta.MaxTTLMillis})
	r.must(err)
	for range form(2, 20) {
		r.awaitRestart(r.inject(cell.Of(cell.Kill, workload.MonitorLeader)))
		r.serve()
	}
	if now := r.do(meta.Request{Op: meta.OpGetLease, Lease: held.Lease.ID}); now.Lease != held.Lease || now.Session != session.ID() {
		t.Errorf("the lease %+v has become %+v", held.Lease, now.Lease)
	}
	r.within(time.Second, r.expectNoErrors().Checker.LongestGap, "the longest gap in replies")
}

func TestGatewayKilled(t *testing.T) {
	r := start(t, setup{})
	for _, gateway := range r.awaitWhole().With("serving") {
		r.awaitRestart(r.inject(cell.On(cell.Kill, gateway.ID)))
		r.serve()
	}
	r.finish()
	r.expectEjectedOnly()
}

// A monitor that has lost what it acknowledged must not help to elect a peer
// that never had it, while the only other copy is away.
func TestForgetfulMonitorElectsNoStaleLog(t *testing.T) {
	r := start(t, setup{})
	for _, loss := range []cell.Fault{cell.On(cell.WipeDisk, ""), cell.On(cell.RollBack, "").Lasting(untilHealed)} {
		status := r.awaitWhole()
		leader, followers := status.With("leader")[0], status.With("follower")
		loss.Node = followers[0].ID
		var rollBack []int
		if loss.Kind == cell.RollBack {
			rollBack = append(rollBack, r.inject(loss))
		}
		stale := r.inject(cell.On(cell.Pause, followers[1].ID).Lasting(untilHealed))
		r.serve()
		r.serve()
		absence := r.inject(cell.On(cell.Kill, leader.ID).Lasting(untilHealed))
		if r.heal(rollBack...); loss.Kind == cell.WipeDisk {
			r.inject(loss)
		}
		r.heal(stale)
		time.Sleep(lateness)
		r.heal(absence)
		r.serve()
	}
}

// The rig checks at the end that every acknowledged write is there.
func TestEveryProcessKilled(t *testing.T) {
	r := start(t, setup{})
	for range form(2, 10) {
		r.inject(cell.Of(cell.Kill, cell.EveryMachine))
		r.serve()
	}
}

func TestPowerLossOnEveryNode(t *testing.T) {
	r := start(t, setup{volumes: true})
	for range form(2, 10) {
		r.inject(cell.Of(cell.PowerLoss, cell.EveryMachine))
		r.serve()
		time.Sleep(form(0, lateness))
	}
}

// Nodes that cannot write look damaged, but wiping them all would lose the state.
func TestEveryDiskFailsAtOnce(t *testing.T) {
	r := start(t, setup{})
	r.age()
	for _, kind := range []fault.Kind{fault.FullDisk, fault.FailSyncs} {
		var incidents []int
		for _, n := range r.awaitWhole().Nodes {
			// Monitors are spared once, so that they are there to decommission.
			if n.Kind == "executor" || n.Kind == "monitor" && kind == fault.FullDisk {
				incidents = append(incidents, r.inject(cell.On(kind, n.ID)))
			}
		}
		r.awaitAnyEffect("once some disks have stopped the cell, the others have nothing to write", incidents...)
		time.Sleep(lateness)
		r.heal(incidents...)
		r.serve()
	}
}

// After a failed sync, what it was to save can still be read, until the machine boots.
func TestAFailedSyncAndALaterPowerLossLoseNothing(t *testing.T) {
	r := start(t, setup{volumes: true})
	var incidents []int
	for _, n := range r.awaitWhole().Nodes {
		if n.Kind == "monitor" || n.Kind == "executor" {
			incidents = append(incidents, r.inject(cell.On(fault.FailSyncs, n.ID)))
		}
	}
	r.awaitAnyEffect("once some disks have stopped the cell, the others have nothing to write", incidents...)
	time.Sleep(time.Second)
	r.heal(incidents...)
	r.serve()
	r.inject(cell.Of(cell.PowerLoss, cell.EveryMachine))
	r.serve()
}

var (
	withDisk = []workload.Target{workload.Active, workload.Standby, workload.MonitorLeader, workload.MonitorFollower}
	anyNode  = append([]workload.Target{workload.Gateway}, withDisk...)
)

// Each fault in turn befalls each kind of node, which must come back with no
// operator, and with no harm to the others.
func TestAnyNodeComesBack(t *testing.T) {
	t.Parallel()
	of := func(kind fault.Kind) cell.Fault { return cell.Of(kind, "") }
	fast := of(fault.ClockRate).Lasting(2 * time.Second)
	fast.Rate = 10
	for name, c := range map[string]struct {
		faults  []cell.Fault
		targets []workload.Target
	}{
		"lost disk":    {[]cell.Fault{of(cell.WipeDisk), of(cell.RollBack).Lasting(time.Second)}, withDisk},
		"corrupt disk": {[]cell.Fault{of(cell.Scribble)}, withDisk},
		"power loss":   {[]cell.Fault{of(cell.PowerLoss)}, withDisk},
		"bad disk":     {[]cell.Fault{of(fault.FullDisk).Lasting(time.Second), of(fault.FailSyncs).Lasting(time.Second), of(fault.SlowSyncs).By(shortPause).Lasting(time.Second)}, withDisk},
		"partition":    {[]cell.Fault{of(cell.Partition).Lasting(lateness)}, anyNode},
		"one way":      {[]cell.Fault{of(fault.Mute).Lasting(lateness), of(fault.Deaf).Lasting(lateness)}, anyNode},
		"clock":        {[]cell.Fault{of(fault.ClockStep).By(time.Hour).Lasting(time.Second), of(fault.ClockStep).By(-time.Hour).Lasting(time.Second), fast}, withDisk},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, setup{volumes: c.faults[0].Kind == cell.PowerLoss})
			for range form(1, 3) {
				for i, target := range c.targets {
					// The short form gives each target one of the faults.
					for _, f := range form(c.faults[i%len(c.faults):][:1], c.faults) {
						f.Target = target
						r.suffer(f)
					}
				}
			}
		})
	}
}

// suffer does a fault, and waits until the cell is over it.
func (r *rig) suffer(f cell.Fault) {
	r.Helper()
	incident := r.injectForAtLeast(f)
	r.await("the fault to end", func(cell.Status) bool { return !r.incident(incident).Ended.IsZero() })
	if f.For == 0 || f.Kind == cell.RollBack {
		r.awaitRestart(incident)
	}
	r.serve()
	r.awaitWhole()
}

// With one bad clock the time of day must not run ahead, or it would end a retention.
func TestOneClockCannotPushWallTime(t *testing.T) {
	r := start(t, setup{})
	for i, target := range []workload.Target{workload.MonitorLeader, workload.MonitorFollower, workload.Active} {
		for j, step := range []time.Duration{time.Hour, -time.Hour} {
			wrong := r.inject(cell.Of(fault.ClockStep, target).By(step))
			r.awaitEffect(wrong)
			r.serve()
			before := time.Now()
			first := r.do(meta.Request{Op: meta.OpCreate, Path: strconv.Itoa(2*i + j)}).Attr
			r.serve()
			second := r.do(meta.Request{Op: meta.OpSetAttr, At: first.Inode, Set: meta.SetMode, Mode: 0o600}).Attr
			if stamped := time.Unix(0, first.Ctime); stamped.Sub(before).Abs() > time.Minute || second.Ctime <= first.Ctime {
				t.Errorf("with the clock of a %s off by %v, the stamps at %v were %v and %v", target, step, before, stamped, time.Unix(0, second.Ctime))
			}
			r.heal(wrong)
			r.serve()
		}
	}
	r.expectNoErrors()
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for name, variants := range pools {
		t.Run(name, func(t *testing.T) {
			r := start(t, setup{up: variants, volumes: *soak})
			duration, began := form(20*time.Second, 5*time.Minute), time.Now()
			r.play(began, r.RandomFaults(duration))
			time.Sleep(time.Until(began.Add(duration)))
			r.serve()
		})
	}
}
