package test

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/drill"
	"ledgerline/meta"
)

// These tests are about monitors that are half broken, far apart or lost.

const (
	// handOverLimit is the longest gap in replies that a half-broken leader may cause.
	handOverLimit = time.Second
	// returnLimit is how long monitors that restart may take to serve again.
	returnLimit = 5 * time.Second
)

// writers write through each gateway, one request at a time.
type writers struct {
	rig     *rig
	stop    context.CancelFunc
	running sync.WaitGroup

	mu sync.Mutex
	// answeredAt has the time of each writer's last reply, and longestGap the longest time between two.
	answeredAt []time.Time
	longestGap time.Duration
}

func (r *rig) dialGateway(index int) *client.Client {
	r.Helper()
	c, err := client.Dial(r.patiently(), r.config, client.Options{Gateway: index})
	r.must(err)
	r.Cleanup(c.Close)
	return c
}

func (r *rig) startWriters() *writers {
	ctx, stop := context.WithCancel(context.Background())
	w := &writers{rig: r, stop: stop, answeredAt: make([]time.Time, len(r.config.Cells[0].Gateways))}
	r.Cleanup(stop)
	for i := range w.answeredAt {
		session, err := r.dialGateway(i).OpenSession(r.patiently(), time.Minute)
		r.must(err)
		w.running.Go(func() {
			for ctx.Err() == nil {
				_, err := session.Nonce(ctx)
				if err == nil {
					w.answered(i)
				}
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	w.awaitReplies()
	return w
}

func (w *writers) answered(writer int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.answeredAt[writer].IsZero() {
		w.longestGap = max(w.longestGap, time.Since(w.answeredAt[writer]))
	}
	w.answeredAt[writer] = time.Now()
}

// awaitReplies returns once every writer has had another reply.
func (w *writers) awaitReplies() {
	w.rig.Helper()
	began := time.Now()
	w.rig.await("a reply through every gateway", func(cell.Status) bool {
		w.mu.Lock()
		defer w.mu.Unlock()
		return !slices.ContainsFunc(w.answeredAt, began.After)
	})
}

func (w *writers) finish() (longestGap time.Duration) {
	w.rig.Helper()
	w.awaitReplies()
	w.stop()
	w.running.Wait()
	return w.longestGap
}

func idsOf(s cell.Status, roles ...string) (ids []string) {
	for _, n := range s.Nodes {
		if slices.Contains(roles, n.Role) {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// cutFrom returns the faults that cut a node from some peers, in the given directions.
func cutFrom(node string, peers []string, directions ...fault.Kind) (faults []cell.Fault) {
	for _, kind := range directions {
		cut := cell.On(kind, node)
		cut.Peers = peers
		faults = append(faults, cut)
	}
	return faults
}

func (r *rig) injectAll(faults []cell.Fault) (incidents []int) {
	r.Helper()
	for _, f := range faults {
		incidents = append(incidents, r.inject(f))
	}
	return incidents
}

func TestAHalfBrokenLeaderHandsOver(t *testing.T) {
	t.Parallel()
	cutLeader := func(roles []string, directions ...fault.Kind) func(cell.Status) []cell.Fault {
		return func(s cell.Status) []cell.Fault { return cutFrom(s.Leader, idsOf(s, roles...), directions...) }
	}
	slowDisk := func(kind fault.Kind, by time.Duration) func(cell.Status) []cell.Fault {
		return func(s cell.Status) []cell.Fault { return []cell.Fault{cell.On(kind, s.Leader).By(by)} }
	}
	gateways := []string{"serving"}
	executors := []string{"active", "standby"}
	type breakage struct {
		name   string
		faults func(cell.Status) []cell.Fault
		// alarm is what status must then say of the old leader.
		alarm string
	}
	breakages := []breakage{
		{"hung disk", slowDisk(fault.HungDisk, 0), "has a slow disk"},
		{"syncs of 450 ms", slowDisk(fault.SlowSyncs, 450*time.Millisecond), "has a slow disk"},
		{"cut from the gateways", cutLeader(gateways, fault.Mute, fault.Deaf), "is cut off from the gateways"},
		{"cut from the executors", cutLeader(executors, fault.Mute, fault.Deaf), "is cut off from the executors"},
	}
	breakages = append(breakages, form(nil, []breakage{
		{"syncs of 3 s", slowDisk(fault.SlowSyncs, 3*time.Second), "has a slow disk"},
		{"mute to the gateways", cutLeader(gateways, fault.Mute), "is cut off from the gateways"},
		{"deaf to the gateways", cutLeader(gateways, fault.Deaf), "is cut off from the gateways"},
		{"mute to the executors", cutLeader(executors, fault.Mute), "is cut off from the executors"},
		{"deaf to the executors", cutLeader(executors, fault.Deaf), "is cut off from the executors"},
		{"cut from the seats", cutLeader([]string{"active"}, fault.Mute, fault.Deaf), "is cut off from the executors"},
		{"deaf to its followers", cutLeader([]string{"follower"}, fault.Deaf), "is away"},
	})...)
	for _, b := range breakages {
		t.Run(b.name, func(t *testing.T) {
			r := start(t, setup{})
			for range form(1, 3) {
				before := r.awaitWhole()
				writers := r.startWriters()
				incidents := r.injectAll(b.faults(before))
				r.await("another leader", func(s cell.Status) bool { return !s.Stale && s.Leader != before.Leader })
				r.serve()
				r.awaitAlarm(fmt.Sprintf("%s on machine %s %s", before.Leader, before.Node(before.Leader).Machine, b.alarm))
				r.heal(incidents...)
				r.awaitWhole()
				r.within(handOverLimit, writers.finish(), "the longest gap in replies")
			}
			r.expectNoErrors()
			r.expectEjectedOnly()
		})
	}
}

// The disk is also that of a seat, which must be replaced as well.
func TestTheDiskOfTheLeadersMachineHangs(t *testing.T) {
	r := start(t, setup{machines: 3})
	before := r.awaitSeatsApart(3)
	machine := before.Node(before.Leader).Machine
	writers := r.startWriters()
	hang := r.inject(cell.OnMachine(fault.HungDisk, machine))
	r.awaitServiceWithout(machine)
	r.within(handOverLimit, writers.finish(), "the longest gap in replies")
	r.heal(hang)
	r.expectNoErrors()
}

func (r *rig) awaitSeatsApart(machines int) cell.Status {
	r.Helper()
	return r.await("seats on different machines", func(s cell.Status) bool {
		return s.Whole() && len(machinesOf(s.With("active"))) == machines
	})
}

func (r *rig) awaitServiceWithout(machine string) {
	r.Helper()
	r.await("the other machines to lead and to take every seat", func(s cell.Status) bool {
		return s.Voting == 3 && !slices.Contains(machinesOf(append(s.With("active"), s.Node(s.Leader))), machine)
	})
	r.serve()
}

// verdict returns the first line that `ledgerline status` prints.
func (r *rig) verdict() string {
	r.Helper()
	printed, err := exec.Command(filepath.Join(programs, "ledgerline"), "--config", r.Config(), "status").CombinedOutput()
	if err != nil {
		r.Fatalf("status: %v: %s", err, printed)
	}
	line, _, _ := strings.Cut(string(printed), "\n")
	return line
}

func admitsSilence(verdict string) bool {
	return strings.Contains(verdict, "NOT ANSWERING") || strings.Contains(verdict, "NO MAJORITY")
}

// No other leader would do better in these faults, and the leader's views keep coming.
func TestStatusIsNotHealthyWhileNothingIsAnswered(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(monitor string, s cell.Status) []cell.Fault{
		"every log hangs": func(monitor string, _ cell.Status) []cell.Fault {
			return []cell.Fault{cell.On(fault.HungDisk, monitor)}
		},
		"no monitor hears a gateway": func(monitor string, s cell.Status) []cell.Fault {
			return cutFrom(monitor, idsOf(s, "serving"), fault.Deaf)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, setup{})
			status := r.awaitWhole()
			var incidents []int
			for _, monitor := range idsOf(status, "leader", "follower") {
				incidents = append(incidents, r.injectAll(harm(monitor, status))...)
			}
			for _, incident := range incidents {
				r.awaitEffect(incident)
			}
			began := time.Now()
			verdict := r.verdict()
			var healthyFor time.Duration
			for !admitsSilence(verdict) {
				if strings.Contains(verdict, "healthy") {
					healthyFor = time.Since(began)
				}
				if time.Since(began) > patience/6 {
					r.Fatalf("after %v without a reply, status says %q", patience/6, verdict)
				}
				verdict = r.verdict()
			}
			r.within(handOverLimit, healthyFor, "status went on saying healthy")
			time.Sleep(time.Second)
			verdict = r.verdict()
			if !admitsSilence(verdict) {
				t.Errorf("a second later, status says %q", verdict)
			}
			r.heal(incidents...)
			r.serve()
			r.await("status to say healthy", func(cell.Status) bool { return strings.Contains(r.verdict(), "healthy") })
		})
	}
}

func TestMonitorsRestartAfterAMachineIsLost(t *testing.T) {
	r := start(t, setup{machines: 3})
	lost := r.monitors()[0]
	absence := r.switchOff(cell.Kill, lost)
	r.awaitServiceWithout(lost.Machine)
	r.awaitAbsence(lost)
	killNodes := func(nodes []cell.Node) {
		for _, n := range nodes {
			r.inject(cell.On(cell.Kill, n.ID))
		}
	}
	reboot := func(nodes []cell.Node) {
		r.heal(r.switchOff(cell.Kill, nodes...)...)
		r.awaitWaiting(2, lost.Machine, "`ledgerline admit`")
		r.admit()
	}
	for _, restart := range []struct {
		what  string
		roles []string
		do    func([]cell.Node)
	}{
		{"the follower", []string{"follower"}, killNodes},
		{"the leader", []string{"leader"}, killNodes},
		{"both monitors", []string{"leader", "follower"}, killNodes},
		{"both machines", []string{"leader", "follower"}, reboot},
	} {
		status := r.await("two monitors and three seats", func(s cell.Status) bool { return s.Voting == 3 && len(s.With("follower")) == 1 })
		var victims []cell.Node
		for _, role := range restart.roles {
			victims = append(victims, status.With(role)...)
		}
		writers := r.startWriters()
		restart.do(victims)
		r.await(restart.what+" to return", func(s cell.Status) bool {
			return !s.Stale && !slices.ContainsFunc(victims, func(n cell.Node) bool { return s.Node(n.ID).PID == n.PID })
		})
		r.within(returnLimit, writers.finish(), "the gap in replies at a restart of "+restart.what)
		r.serve()
	}
	r.heal(absence...)
}

func TestOneMachineDoesNotBootAfterAPowerCut(t *testing.T) {
	t.Parallel()
	for _, machines := range []int{3, 4} {
		t.Run(fmt.Sprint(machines), func(t *testing.T) {
			r := start(t, setup{machines: machines, volumes: true})
			monitors := r.monitors()
			off := r.switchOff(cell.PowerLoss, monitors...)
			r.heal(off[1:]...)
			if machines == 3 {
				r.awaitWaiting(2, monitors[0].Machine, "`ledgerline admit`")
				r.expectNoLeader()
				r.admit()
			}
			r.awaitServiceWithout(monitors[0].Machine)
			r.heal(off[0])
		})
	}
}

// A site's links do not all return at once. Its gateway has its clients back as soon as it
// hears the leader, and the executors of the other sites dial it later.
func TestASiteThatReturnsCostsNoRefusal(t *testing.T) {
	r := start(t, setup{machines: 3})
	before := r.awaitSeatsApart(3)
	site := before.Node(before.Leader).Machine
	cut := r.inject(cell.OnMachine(cell.Partition, site))
	r.awaitServiceWithout(site)
	time.Sleep(form(lateness, time.Minute))

	gateways := before.With("serving")
	index := slices.IndexFunc(gateways, func(n cell.Node) bool { return n.Machine == site })
	late := r.injectAll(cutFrom(gateways[index].ID, idsOf(before, "active", "standby"), fault.Mute, fault.Deaf))
	r.heal(cut)
	r.await("the site's gateway to return", func(s cell.Status) bool { return s.Node(gateways[index].ID).Role == "serving" })
	writers := r.startWriters()
	time.Sleep(lateness)
	r.heal(late...)
	r.awaitSeatsApart(3)
	r.serve()
	r.within(handOverLimit, writers.finish(), "the longest gap in replies after the return")
	r.expectNoErrors()
}

// leaseLasts takes a lease, and returns the time from asking for it to the first reply without it.
func (r *rig) leaseLasts(path string, ttl time.Duration) time.Duration {
	r.Helper()
	session, err := r.client.OpenSession(r.patiently(), time.Minute)
	r.must(err)
	asked := time.Now()
	granted, err := session.Do(r.patiently(), &meta.Request{Op: meta.OpAcquire, Path: path, LeaseMode: meta.Shared, TTL: uint32(ttl.Milliseconds())})
	r.must(err)
	gone := make(chan time.Duration, 1)
	for time.Since(asked) < patience {
		r.client.Go(&meta.Request{Op: meta.OpGetLease, Lease: granted.Lease.ID}, func(_ *meta.Reply, err error) {
			if errors.Is(err, meta.LeaseLost) && len(gone) == 0 {
				gone <- time.Since(asked)
			}
		})
		select {
		case lasted := <-gone:
			return lasted
		case <-time.After(10 * time.Millisecond):
		}
	}
	r.Fatalf("a lease of %v did not end in %v", ttl, patience)
	return 0
}

// The delay is that of each way, and the leader is elected across it.
func TestALeaseKeepsItsLengthWithMonitorsFarApart(t *testing.T) {
	const delay, ttl = 100 * time.Millisecond, 2 * time.Second
	r := start(t, setup{})
	status := r.awaitWhole()
	monitors := idsOf(status, "leader", "follower")
	r.do(meta.Request{Op: meta.OpCreate, Path: "leased"})
	var delays []int
	for _, monitor := range monitors {
		far := cell.On(fault.Dawdle, monitor).By(delay)
		far.Peers = monitors
		delays = append(delays, r.inject(far))
	}
	r.awaitEffect(delays...)
	time.Sleep(time.Second)
	r.awaitRestart(r.inject(cell.On(cell.Kill, status.Leader)))
	shortest := patience
	for range form(2, 10) {
		lasted := r.leaseLasts("leased", ttl)
		shortest = min(shortest, lasted)
		r.within(ttl*3/2, lasted, "a lease of 2 s lasted")
	}
	if shortest < ttl || shortest > 3*ttl {
		t.Errorf("the shortest lease of %v lasted %v", ttl, shortest)
	}
	r.heal(delays...)
	r.expectEjectedOnly()
}

// One follower's disk takes 0.85 s for a sync, which is just over the longest wait between two
// campaigns. With the other follower gone the cell still serves (the control). It must also with the leader gone.
func TestAnElectionEndsBesideOneSlowDisk(t *testing.T) {
	t.Parallel()
	for name, gone := range map[string]int{"control": 2, "leader": 0} {
		t.Run(name, func(t *testing.T) {
			r := startQuietCell(t, setup{})
			monitors := r.monitors()
			r.awaitEffect(r.inject(cell.On(fault.SlowSyncs, monitors[1].ID).By(850 * time.Millisecond)))
			r.inject(cell.On(cell.Kill, monitors[gone].ID).Lasting(untilHealed))
			time.Sleep(time.Second)
			began := time.Now()
			if _, err := createsWithin(r.client, 60*time.Second); err != nil {
				t.Fatalf("for a minute every write failed, the last with %v\n%v", err, r.Status())
			}
			t.Logf("a write was confirmed after %v", time.Since(began))
		})
	}
}

// startQuietCell starts a whole cell, and takes the rig's load off it.
func startQuietCell(t *testing.T, s setup) *rig {
	s.load = drill.Load{Files: 50, Sessions: 2, OpsPerS: 20}
	r := start(t, s)
	r.awaitWhole()
	r.abandon()
	return r
}

// tryOnce sends one request, and waits no longer than a client would.
func tryOnce(c *client.Client, request meta.Request) (*meta.Reply, error) {
	ctx, cancel := context.WithTimeout(context.Background(), 6*time.Second)
	defer cancel()
	return c.Do(ctx, &request)
}

// createsWithin creates files until one is confirmed or the time is up. It returns that file's
// name, or else the last error.
func createsWithin(c *client.Client, limit time.Duration) (path string, err error) {
	for end := time.Now().Add(limit); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		path = fmt.Sprint("o-", time.Now().UnixNano())
		if _, err = tryOnce(c, meta.Request{Op: meta.OpCreate, Path: path}); err == nil {
			return path, nil
		}
	}
	return "", err
}
