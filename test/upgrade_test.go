package test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/link"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// nextRules are those of the release called next.
const nextRules = meta.NewestRules + 1

func TestACellIsUpgradedAndRolledBackAcrossNewRulesLinksAndStores(t *testing.T) {
	r := start(t, setup{machines: 3, release: previous, others: []release{next}})
	expectNothingLost := r.holdStores()
	witness := r.newWitness()
	witness.expect(meta.NewestRules)

	r.upgrade(witness)
	r.awaitAttested(nextRules)
	witness.expect(meta.NewestRules)
	r.expectBothProtocolsSpoken()

	// Every node still runs the new program, but would restart with the old.
	r.install(previous)
	r.awaitAttested(meta.NewestRules)
	r.expectSwitchRefused("m1")
	r.awaitRelease(witness, "previous", r.Status().Nodes)
	witness.expect(meta.NewestRules)

	// One seat stays old, and must answer as the new ones do.
	actives := r.actives()
	laggard := actives[slices.IndexFunc(actives, func(n cell.Node) bool { return n.Variant != "btree" })]
	r.upgrade(witness, r.programsBut(laggard.Variant)...)
	witness.expect(meta.NewestRules)
	r.expectSwitchRefused(laggard.ID)
	r.upgrade(witness, executorOf(laggard.Variant))
	r.awaitAttested(nextRules)
	if printed := r.ledgerline("status"); !strings.Contains(printed, fmt.Sprintf("`ledgerline switch-rules %d`", nextRules)) {
		t.Errorf("status does not offer the switch:\n%s", printed)
	}

	if slices.ContainsFunc(executorsOf(r.Status()), knowsOfTheSwitch) {
		t.Error("a store was told of the switch before it")
	}
	r.mustCommand("switch-rules", fmt.Sprint(nextRules))
	witness.expect(nextRules)
	if _, err := r.command("switch-rules", fmt.Sprint(meta.NewestRules)); err == nil {
		t.Error("the cell took an order to go back")
	}
	r.convertStores("btree")
	witness.expect(nextRules)

	r.serve()
	r.expectNoErrors()
	r.expectEjectedOnly()
	expectNothingLost()
}

func TestAnUnknownStoreFormatStopsAnUpgradeAndDestroysNothing(t *testing.T) {
	r := start(t, setup{release: current, others: []release{stranger}})
	expectNothingLost := r.holdStores()
	r.awaitStoresWritten()
	seats := r.actives()
	r.install(stranger)
	// One variant's failure could be a lie. The second stops the upgrade, before it reaches a third or any seat.
	stopped := func(s cell.Status) bool {
		var reached cell.Status
		reached.Nodes = slices.DeleteFunc(executorsOf(s), func(n cell.Node) bool { return n.Release != "stranger" })
		seatsAreKept := !slices.ContainsFunc(seats, func(n cell.Node) bool { return s.Node(n.ID).PID != n.PID })
		return len(reached.Variants()) == 2 && len(unfit(s)) == len(reached.Nodes) && seatsAreKept && s.Voting == 3
	}
	r.await("the standbys of two variants to need another release", stopped)
	r.outlastDamage(stopped)

	r.install(current)
	r.await("the old programs to be back", func(s cell.Status) bool {
		return s.Whole() && len(unfit(s)) == 0 && !slices.ContainsFunc(s.Nodes, func(n cell.Node) bool { return n.Release == "stranger" })
	})
	r.serve()
	r.expectNoErrors()
	r.expectEjectedOnly()
	expectNothingLost()
}

func TestAStoppedCellOutlastsProgramsThatCannotReadItsStores(t *testing.T) {
	r := start(t, setup{machines: 3, release: current, others: []release{stranger}})
	expectNothingLost := r.holdStores()
	r.awaitStoresWritten()
	executors := len(r.Status().With("active")) + len(r.Status().With("standby"))
	putRightBack := r.bootOn(stranger, current)
	allUnfit := func(s cell.Status) bool { return len(unfit(s)) == executors }
	r.await("every executor to need another release", allUnfit)
	r.outlastDamage(allUnfit)

	putRightBack()
	r.serve()
	r.expectOnlyDeaths()
	expectNothingLost()
}

func TestAnOldProgramAfterTheSwitchIsNotJudged(t *testing.T) {
	r := start(t, setup{machines: 3, release: next, others: []release{previous}})
	expectNothingLost := r.holdStores()
	before := r.awaitWhole()

	// The wardens know the cell's rules, and leave the running nodes alone.
	r.install(previous)
	r.await("an alarm for every node", func(s cell.Status) bool { return len(unfit(s)) == len(s.Nodes) })
	r.outlastDamage(func(s cell.Status) bool {
		return s.Whole() && !slices.ContainsFunc(s.Nodes, func(n cell.Node) bool { return n.PID != before.Node(n.ID).PID })
	})

	// Wardens that have just started do not, so each node must find out for itself.
	putRightBack := r.bootOn(previous, next)
	for _, n := range before.Nodes {
		if n.Kind != "gateway" {
			r.awaitLogged(n, fmt.Sprintf("the cell follows rules %d", meta.NewestRules+1), moreThanDamage)
		}
	}

	putRightBack()
	r.serve()
	r.expectOnlyDeaths()
	expectNothingLost()
	for _, n := range before.Nodes {
		if strings.Contains(r.logOf(n.Machine, "warden.log"), "aside") {
			t.Errorf("the warden of %s set data aside", n.Machine)
		}
	}
}

// moreThanDamage is more failures to start than make a warden call an executor damaged.
const moreThanDamage = 5

// outlastDamage demands that something stay true for longer than a program that
// keeps failing needs to be called damaged, and its store to be wiped.
func (r *rig) outlastDamage(holds func(cell.Status) bool) {
	r.Helper()
	until := time.Now().Add(2 * lateness)
	last := r.await("the time to pass", func(s cell.Status) bool { return !holds(s) || time.Now().After(until) })
	if !holds(last) {
		r.Fatalf("it did not last: %v", last)
	}
}

// unfit returns the alarms that ask for another release.
func unfit(s cell.Status) []string {
	return slices.DeleteFunc(slices.Clone(s.Alarms), func(alarm string) bool { return !strings.Contains(alarm, "needs another release") })
}

// bootOn switches every machine off, and on again with a release that cannot run the cell.
func (r *rig) bootOn(wrong, right release) (putRightBack func()) {
	var outages, wrongPrograms []int
	for _, machine := range r.Machines() {
		outages = append(outages, r.inject(cell.OnMachine(cell.Kill, machine).Lasting(untilHealed)))
		wrongPrograms = append(wrongPrograms, r.inject(cell.OnMachine(cell.WrongPrograms, machine).Lasting(untilHealed)))
	}
	r.install(wrong)
	r.heal(outages...)
	return func() {
		r.install(right)
		r.await("the cell to return", func(s cell.Status) bool { return s.Whole() && len(unfit(s)) == 0 })
		r.heal(wrongPrograms...)
	}
}

// awaitStoresWritten waits until every store has files of its own. An empty one need not have a format.
func (r *rig) awaitStoresWritten() {
	r.Helper()
	for _, n := range r.awaitWhole().Nodes {
		if n.Kind == "executor" {
			r.await(n.ID+" to write its store", func(cell.Status) bool { return r.metric(n.MetricsAddress, "executor_kept_after") > 0 })
		}
	}
}

func (r *rig) expectOnlyDeaths() {
	r.Helper()
	for _, e := range r.Status().Ejections {
		if e.Reason != "dead" || e.Rebuilt {
			r.Errorf("%s was ejected as %s: %s", e.Node, e.Reason, e.Detail)
		}
	}
}

// holdStores returns a check that every node is the incarnation that it is now, and every
// store the same folder. It keeps the folders open, so that no new one can get their numbers.
func (r *rig) holdStores() (expectNothingLost func()) {
	before := r.awaitWhole()
	held := map[string]os.FileInfo{}
	for _, n := range before.Nodes {
		if n.Kind != "executor" {
			continue
		}
		folder, err := os.Open(filepath.Join(n.Dir, "store"))
		r.must(err)
		r.Cleanup(func() { folder.Close() })
		held[folder.Name()], err = folder.Stat()
		r.must(err)
	}
	return func() {
		for _, n := range r.awaitWhole().Nodes {
			if n.Incarnation != before.Node(n.ID).Incarnation {
				r.Errorf("%s was wiped", n.ID)
			}
		}
		for path, then := range held {
			now, err := os.Stat(path)
			if err != nil || !os.SameFile(then, now) {
				r.Errorf("%s was replaced (%v)", path, err)
			}
		}
	}
}

func programOf(n cell.Node) string {
	if n.Kind == "executor" {
		return executorOf(n.Variant)
	}
	return "ledgerlined"
}

func (r *rig) programsBut(variant string) (names []string) {
	for _, n := range r.Status().Nodes {
		if n.Variant != variant && !slices.Contains(names, programOf(n)) {
			names = append(names, programOf(n))
		}
	}
	return names
}

// upgrade installs some programs of the next release, or all, and waits until their nodes run them.
func (r *rig) upgrade(w *witness, names ...string) {
	r.Helper()
	nodes := slices.DeleteFunc(slices.Clone(r.awaitWhole().Nodes), func(n cell.Node) bool {
		return len(names) > 0 && !slices.Contains(names, programOf(n))
	})
	r.install(next, names...)
	r.awaitRelease(w, "next", nodes)
}

// awaitRelease keeps asking for what the old rules allow and the new do not, whatever mix of programs is seated.
func (r *rig) awaitRelease(w *witness, name string, nodes []cell.Node) {
	r.Helper()
	for _, n := range nodes {
		r.await(n.ID+" to run the release "+name, func(s cell.Status) bool {
			w.expectLink(meta.NewestRules)
			return s.Node(n.ID).Release == name
		})
	}
	r.awaitWhole()
}

func (r *rig) awaitAttested(rules meta.Rules) {
	r.Helper()
	r.await(fmt.Sprint("the wardens to attest rules ", rules), func(s cell.Status) bool { return s.AttestedRules == rules })
}

func (r *rig) expectSwitchRefused(becauseOf string) {
	r.Helper()
	r.await("the old program of "+becauseOf+" to be seen", func(s cell.Status) bool { return s.Node(becauseOf).NewestRules == meta.NewestRules })
	printed, err := r.command("switch-rules", fmt.Sprint(nextRules))
	if err == nil || !strings.Contains(printed, becauseOf) {
		r.Fatalf("the switch was not refused because of %s: %v: %s", becauseOf, err, printed)
	}
}

func (r *rig) logOf(machine string, names ...string) string {
	text, err := os.ReadFile(filepath.Join(r.Folder(machine), "logs", filepath.Join(names...)))
	r.must(err)
	return string(text)
}

func (r *rig) nodeLog(n cell.Node) string {
	return r.logOf(n.Machine, r.config.Cells[0].Name, n.ID+".log")
}

// awaitLogged needs no status, which a cell without monitors lacks.
func (r *rig) awaitLogged(n cell.Node, text string, times int) {
	r.Helper()
	for deadline := time.Now().Add(patience); strings.Count(r.nodeLog(n), text) < times; time.Sleep(50 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.Fatalf("%s has not logged %q %d times", n.ID, text, times)
		}
	}
}

// expectBothProtocolsSpoken looks at what the upgraded nodes have logged since they started.
func (r *rig) expectBothProtocolsSpoken() {
	r.Helper()
	var logs string
	for _, n := range r.Status().Nodes {
		_, since, _ := strings.Cut(r.nodeLog(n), "release=next")
		logs += since
	}
	for _, version := range []link.Version{link.Versions().Newest, link.Versions().Newest + 1} {
		if !strings.Contains(logs, fmt.Sprintf("protocol=%d\n", version)) {
			r.Errorf("no upgraded node has spoken protocol %d", version)
		}
	}
}

func knowsOfTheSwitch(n cell.Node) bool {
	_, err := os.Stat(filepath.Join(n.Dir, "store-switched"))
	return err == nil
}

// convertStores restarts a variant's copies twice: to convert their stores, and to start from the new format.
func (r *rig) convertStores(variant string) {
	r.Helper()
	copies := r.copiesOf(variant)
	for _, id := range copies {
		r.await(id+" to hear of the switch", func(s cell.Status) bool { return knowsOfTheSwitch(s.Node(id)) })
	}
	for range 2 {
		before := r.awaitWhole()
		r.install(next, executorOf(variant))
		for _, id := range copies {
			r.await(id+" to restart", func(s cell.Status) bool { return s.Whole() && s.Node(id).PID != before.Node(id).PID })
		}
	}
	for _, id := range copies {
		n := r.Status().Node(id)
		files, err := os.ReadDir(filepath.Join(n.Dir, "store"))
		if err != nil || len(files) != 1 || files[0].Name() != "engine-2" {
			r.Errorf("the store of %s is not in the new format: it holds %v (%v)", id, files, err)
		}
		log := r.nodeLog(n)
		lastOpened := log[strings.LastIndex(log, "store opened"):]
		if strings.Contains(log, "rebuilding the store") || strings.HasPrefix(lastOpened, `store opened" from=0 `) {
			r.Errorf("%s lost its records on the way to the new format", id)
		}
	}
}

// witness is a client that can tell the two versions of the rules apart.
type witness struct {
	*rig
	session *client.Session
	handle  uint64
}

func (r *rig) newWitness() *witness {
	session, err := r.client.OpenSession(r.patiently(), patience)
	r.must(err)
	w := &witness{rig: r, session: session}
	w.demand(meta.OK, meta.Request{Op: meta.OpMkdir, Path: "/witness", Mode: 0o777})
	w.demand(meta.OK, meta.Request{Op: meta.OpCreate, Path: "/witness/file", Mode: 0o666, As: &meta.User{UID: 1001}})
	w.handle = w.demand(meta.OK, meta.Request{Op: meta.OpOpen, Path: "/witness/file", Access: meta.Read}).Handle
	return w
}

func (w *witness) demand(code meta.Code, request meta.Request) *meta.Reply {
	w.Helper()
	reply, err := w.session.Do(w.patiently(), &request)
	if code == meta.OK && err != nil || code != meta.OK && !errors.Is(err, code) {
		w.Fatalf("%v gave %v; want %v", request.Op, err, code)
	}
	return reply
}

// expectLink makes the link that only the old rules allow.
func (w *witness) expectLink(rules meta.Rules) {
	w.Helper()
	request := meta.Request{Op: meta.OpLink, Path: "/witness/file", ToPath: "/witness/link", As: &meta.User{UID: 1001}}
	if rules >= nextRules {
		w.demand(meta.Invalid, request)
		return
	}
	w.demand(meta.OK, request)
	w.demand(meta.OK, meta.Request{Op: meta.OpUnlink, Path: "/witness/link"})
}

// expect also asks for a lock, which the old rules do not know.
func (w *witness) expect(rules meta.Rules) {
	w.Helper()
	w.expectLink(rules)
	lock := meta.Request{Op: meta.OpAcquire, Handle: w.handle, Space: meta.Flock, LeaseMode: meta.Shared, TTL: 1000}
	_, err := w.session.Do(w.patiently(), &lock)
	if rules >= nextRules && err != nil || rules < nextRules && !errors.Is(err, meta.Invalid) {
		w.Fatalf("under rules %d a lock gave %v", rules, err)
	}
	w.await(fmt.Sprint("the status to show rules ", rules), func(s cell.Status) bool { return s.Rules == rules })
}
