package test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/drill"
	"ledgerline/meta"
)

const (
	// patience is how long a test waits for what must happen. It is no limit of
	// the service's, only the point at which slow has become never.
	patience = 90 * time.Second
	// untilHealed is the duration of a fault that the test ends itself.
	untilHealed = time.Hour
	// lateness is longer than the monitor lets an executor owe anything.
	lateness = 3 * time.Second
	// keptCheckpoints is a few more than a healthy cell keeps.
	keptCheckpoints = 45
)

// rig is a cell in a drill. When its test ends, the cell must become whole
// again, and the load, the checker and the account must hold no violation.
type rig struct {
	*testing.T
	*cell.Cell
	drill  *drill.Drill
	config *client.Config
	client *client.Client
	result *drill.Result
	// installed is the folder of the programs that the cell runs.
	installed string
}

// setup is how a test's cell and load differ from the usual.
type setup struct {
	up []string
	// machines is how many the cell is deployed to, with these settings in its cluster file. If 0, "up" runs it.
	machines int
	settings string
	volumes  bool
	load     drill.Load
	// release, if set, is installed in a folder of the cell's own. The test will install
	// the others there, which are built first so that the compiler starves no node.
	release release
	others  []release
}

var (
	noStandbys = setup{up: []string{"--standbys", "0"}}
	// threeVariants leaves no variant in reserve, so that every successor is of its predecessor's.
	threeVariants = []string{"--variants", "lsm,btree,isam"}
	// pools are the flags for the tests that run on both.
	pools = map[string][]string{"three": threeVariants, "four": nil}
)

// prepare waits for the test's turn, and returns a rig that has no cell yet.
func prepare(t *testing.T) *rig {
	t.Parallel()
	takeTurn(t)
	return &rig{T: t}
}

func start(t *testing.T, s setup) *rig {
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(s)
	t.Cleanup(func() { r.stop(dir) })
	var err error
	r.Cell, err = cell.Start(r.patiently(), cell.Options{
		Dir: dir, Programs: r.installed, Args: s.up, Seed: *seed, Volumes: s.volumes, Progress: t.Output(),
		Machines: s.machines, Settings: s.settings,
	})
	if errors.Is(err, cell.ErrNoVolumes) {
		t.Skip(err)
	}
	r.must(err)
	r.config, err = client.LoadConfig(r.Config())
	r.must(err)
	r.client, err = client.Dial(r.patiently(), r.config, client.Options{})
	r.must(err)
	t.Cleanup(r.client.Close)
	r.drill, err = drill.Start(r.patiently(), r.Cell, drill.Load{
		Files: cmp.Or(s.load.Files, form(2000, 100_000)), Sessions: cmp.Or(s.load.Sessions, form(20, 2000)),
		OpsPerS: cmp.Or(s.load.OpsPerS, form(500, *soakRate)), Mix: s.load.Mix, Seed: *seed,
	})
	r.must(err)
	t.Cleanup(func() { r.finish() })
	r.serve()
	return r
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *rig) patiently() context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	r.Cleanup(cancel)
	return ctx
}

// finish ends the drill, once, and reports its violations.
func (r *rig) finish() drill.Result {
	if r.result != nil {
		return *r.result
	}
	expectEffects(r.T, r.Cell) // some effects need the load
	if !r.Failed() {
		if _, err := r.Await(r.patiently(), cell.Status.Whole); err != nil {
			r.Errorf("the cell did not become whole: %v", err)
		}
	}
	return r.conclude()
}

// conclude is finish for a cell that need not be whole.
func (r *rig) conclude() drill.Result {
	r.result = new(r.drill.Finish(r.patiently()))
	fmt.Fprintf(r.Output(), "%d answers checked, %d refused, %d unknown; the checker's share: %v\n", r.result.Checked, r.result.Refused, r.result.Unknown, r.result.Checker)
	for _, violation := range r.result.Violations {
		r.Error(violation)
	}
	return *r.result
}

// abandon ends a drill that was meant to break the cell, with no verdict.
func (r *rig) abandon() {
	ended, cancel := context.WithCancel(context.Background())
	cancel()
	r.result = new(r.drill.Finish(ended))
}

// stop ends the cell, whose faults must have had their effect, and keeps its logs if the test failed.
func (r *rig) stop(dir string) {
	if r.Cell != nil {
		expectEffects(r.T, r.Cell)
		err := r.Stop()
		if err != nil {
			r.Error(err)
		}
	}
	celltest.KeepLogs(r.T, cell.Logs(dir))
}

func (r *rig) await(what string, condition func(cell.Status) bool) cell.Status {
	r.Helper()
	status, err := r.Await(r.patiently(), condition)
	if err != nil {
		r.Fatalf("waiting for %s: %v", what, err)
	}
	return status
}

func (r *rig) awaitWhole() cell.Status {
	r.Helper()
	return r.await("the cell to be whole", isSettled)
}

// isSettled reports whether a cell is whole, and no holder is about to give way for having outvoted two liars.
func isSettled(s cell.Status) bool { return s.Whole() && !givesWay(s) }

func givesWay(s cell.Status) bool {
	return slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, "has outvoted others twice") })
}

func keepsSeat(s cell.Status, id string) bool {
	return s.Node(id).Role == "active" && !slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, id+" has outvoted others twice") })
}

// awaitEjection waits until a fault's victim has been ejected for one of some
// reasons, and three seats vote again.
func (r *rig) awaitEjection(incident int, reasons ...string) (ejection cell.Ejection) {
	r.Helper()
	in := r.incident(incident)
	r.await("the ejection of "+in.Node+" and three-way voting", func(cell.Status) bool {
		ejections := r.Account().Ejections
		i := slices.IndexFunc(ejections, func(e cell.Ejection) bool { return e.Node == in.Node && e.Seen.After(in.Began) })
		if i >= 0 {
			ejection = ejections[i]
		}
		return !ejection.Restored.IsZero()
	})
	if !slices.Contains(reasons, ejection.Reason) {
		r.Errorf("%s was ejected as %s; want %v", in.Node, ejection.Reason, reasons)
	}
	return ejection
}

// replace does a fault to an active, and holds the cell to P5.
func (r *rig) replace(f cell.Fault, reasons ...string) {
	r.Helper()
	incident := r.inject(f)
	r.awaitEjection(incident, reasons...)
	r.restoredIn(r.incident(incident).Restore, "from the fault to three-way voting")
}

// awaitRestart waits until a fault's victim is current again in a new process.
func (r *rig) awaitRestart(incident int) cell.Status {
	r.Helper()
	victim := r.incident(incident).Victim
	return r.await(victim.ID+" to return", func(s cell.Status) bool { return isSettled(s) && s.Node(victim.ID).PID != victim.PID })
}

// age waits until the cell has forgotten its first checkpoints. Until then an
// empty executor needs no resync: it just applies them all.
func (r *rig) age() {
	r.Helper()
	r.await("the cell to age", func(s cell.Status) bool { return s.Checkpoint > keptCheckpoints })
}

// resync wipes an executor, which must become current by copying ranges.
func (r *rig) resync(id string) {
	r.Helper()
	r.age()
	r.heal(r.wipeUntilCopying(id, 0))
	r.await(id+" to become current", func(s cell.Status) bool { return isCurrent(s.Node(id)) })
}

func isCurrent(n cell.Node) bool { return n.Role == "standby" || n.Role == "active" }

// wipeUntilCopying wipes an executor, and waits until its resync is seen to have some
// records. The resync is held there until the incident that is returned is healed,
// so that it cannot pass between two statuses.
func (r *rig) wipeUntilCopying(id string, records uint64) (incident int) {
	r.Helper()
	hold := cell.On(fault.StallResync, id)
	hold.Records = records
	incident = r.inject(hold)
	old := r.incident(r.inject(cell.On(cell.WipeDisk, id))).Victim
	r.awaitCopying(old, incident)
	return incident
}

// awaitCopying waits until a later process of an executor has resynced as far as a fault.StallResync lets it.
func (r *rig) awaitCopying(old cell.Node, hold int) {
	r.Helper()
	r.await(old.ID+" to copy ranges", func(s cell.Status) bool {
		n, held := s.Node(old.ID), r.incident(hold)
		return n.PID != old.PID && n.Resync != nil && n.Resync.Records >= held.Records && !held.Effect.IsZero()
	})
}

// takeDown keeps a node down until the incident is healed. It returns once the cell
// knows, so that a later fault which moves seats cannot give one to this node.
func (r *rig) takeDown(id string) (incident int) {
	r.Helper()
	incident = r.inject(cell.On(cell.Kill, id).Lasting(untilHealed))
	r.await(id+" to be down", func(s cell.Status) bool { return s.Node(id).Role == "down" })
	return incident
}

// serve waits until the cell has given the checker some more answers, and
// expired some more of its leases.
func (r *rig) serve() {
	r.Helper()
	before := r.drill.Progress()
	r.await("the cell to serve", func(cell.Status) bool {
		now := r.drill.Progress()
		return now.Linearized > before.Linearized+200 && now.Expiries > before.Expiries+1
	})
}

// within enforces a limit on time in the long form.
func (r *rig) within(limit, took time.Duration, what string) {
	r.Helper()
	r.timed(*soak, limit, took, what)
}

// restoredIn enforces the promised 5 s in the short form too, if the cell has its cores to itself.
func (r *rig) restoredIn(took time.Duration, what string) {
	r.Helper()
	r.timed(*soak || *ownCores, cell.RestoreLimit, took, what)
}

func (r *rig) timed(isEnforced bool, limit, took time.Duration, what string) {
	r.Helper()
	text := fmt.Sprintf("%s: %v (the limit is %v)", what, took.Round(time.Millisecond), limit)
	if took > limit && isEnforced {
		r.Error(text)
		return
	}
	fmt.Fprintln(r.Output(), text)
}

// expectNoErrors ends the drill, in which every request must have been answered.
func (r *rig) expectNoErrors() drill.Result {
	r.Helper()
	result := r.finish()
	if result.Refused+result.Unknown > 0 {
		r.Errorf("clients saw %d refusals and %d unknown outcomes:\n%s", result.Refused, result.Unknown, strings.Join(result.Misses, "\n"))
	}
	return result
}

// expectEjectedOnly fails the test for the ejection of any other node.
func (r *rig) expectEjectedOnly(nodes ...string) {
	r.Helper()
	for _, e := range r.Account().Ejections {
		if !slices.Contains(nodes, e.Node) {
			r.Errorf("%s was ejected as %s: %s", e.Node, e.Reason, e.Detail)
		}
	}
}

func (r *rig) do(request meta.Request) *meta.Reply {
	r.Helper()
	reply, err := r.client.Do(r.patiently(), &request)
	r.must(err)
	return reply
}

func (r *rig) actives() []cell.Node { return r.awaitWhole().With("active") }

// variantsInTurn lists the variants so that, if each in turn loses its seat, the
// next has one. Any three may have been seated first.
func (r *rig) variantsInTurn() []string {
	variants := r.Status().Variants()
	if !hasVariant(r.actives(), variants[0]) {
		slices.Reverse(variants)
	}
	return variants
}

// copiesOf returns the IDs of a variant's executors.
func (r *rig) copiesOf(variant string) (ids []string) {
	for _, n := range r.Status().Nodes {
		if n.Variant == variant {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// one returns an executor with a role and a variant.
func (r *rig) one(role, variant string) cell.Node {
	r.Helper()
	nodes := r.awaitWhole().With(role)
	i := slices.IndexFunc(nodes, func(n cell.Node) bool { return n.Variant == variant })
	if i < 0 {
		r.Fatalf("no %s is of variant %s", role, variant)
	}
	return nodes[i]
}
