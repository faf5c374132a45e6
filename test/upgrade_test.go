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
	"ledgerline/internal/variant"
	"ledgerline/internal/variant/bolt"
	"ledgerline/meta"
)

func TestACellIsUpgradedAndRolledBackAcrossNewRulesLinksAndStores(t *testing.T) {
	r := start(t, setup{machines: 3, release: previous, others: []release{next}})
	expectNothingLost := r.holdStores()
	witness := r.newWitness()
	witness.expect(meta.OldestRules)

	r.upgrade(witness)
	r.awaitAttested(meta.Rules2)
	witness.expect(meta.OldestRules)
	r.expectBothProtocolsSpoken()

	// Every node still runs the new program, but would restart with the old.
	r.install(previous)
	r.awaitAttested(meta.OldestRules)
	r.expectSwitchRefused("m1")
	r.awaitRelease(witness, "previous", r.Status().Nodes)
	witness.expect(meta.OldestRules)

	// One seat stays old, and must answer as the new ones do.
	actives := r.actives()
	laggard := actives[slices.IndexFunc(actives, func(n cell.Node) bool { return n.Variant != "bolt" })]
	r.upgrade(witness, r.programsBut(laggard.Variant)...)
	witness.expect(meta.OldestRules)
	r.expectSwitchRefused(laggard.ID)
	r.upgrade(witness, executorOf(laggard.Variant))
	r.awaitAttested(meta.Rules2)
	if printed := r.ledgerline("status"); !strings.Contains(printed, "`ledgerline switch-rules 2`") {
		t.Errorf("status does not offer the switch:\n%s", printed)
	}

	r.mustCommand("switch-rules", "2")
	witness.expect(meta.Rules2)
	if _, err := r.command("switch-rules", "1"); err == nil {
		t.Error("the cell took an order to go back")
	}
	for _, id := range r.copiesOf("bolt") {
		r.await(id+" to convert its store", func(s cell.Status) bool { return r.isForeignToThisTree(s.Node(id)) })
	}
	converted := r.awaitWhole()
	r.install(next, executorOf("bolt"))
	for _, id := range r.copiesOf("bolt") {
		r.await(id+" to restart", func(s cell.Status) bool { return s.Whole() && s.Node(id).PID != converted.Node(id).PID })
	}
	witness.expect(meta.Rules2)

	r.serve()
	r.expectNoErrors()
	r.expectEjectedOnly()
	expectNothingLost()
}

func TestAnUnknownStoreFormatStopsAnUpgradeAndDestroysNothing(t *testing.T) {
	r := start(t, setup{release: current, others: []release{stranger}})
	expectNothingLost := r.holdStores()
	r.awaitStoresWritten()
	r.install(stranger)
	r.await("an executor to need another release", func(s cell.Status) bool { return len(unfit(s)) > 0 })
	r.outlastDamage(func(s cell.Status) bool { return len(unfit(s)) == 1 && s.Voting == 3 })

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
	putRightBack := r.bootOn(stranger)
	allUnfit := func(s cell.Status) bool { return len(unfit(s)) == executors }
	r.await("every executor to need another release", allUnfit)
	r.outlastDamage(allUnfit)

	putRightBack()
	r.serve()
	r.expectOnlyDeaths()
	expectNothingLost()
}

func TestAnOldProgramAfterTheSwitchIsNotJudged(t *testing.T) {
	r := start(t, setup{machines: 3, release: current, others: []release{previous}})
	expectNothingLost := r.holdStores()
	before := r.awaitWhole()

	// The wardens know the cell's rules, and leave the running nodes alone.
	r.install(previous)
	r.await("an alarm for every node", func(s cell.Status) bool { return len(unfit(s)) == len(s.Nodes) })
	r.outlastDamage(func(s cell.Status) bool {
		return s.Whole() && !slices.ContainsFunc(s.Nodes, func(n cell.Node) bool { return n.PID != before.Node(n.ID).PID })
	})

	// Wardens that have just started do not, so each node must find out for itself.
	putRightBack := r.bootOn(previous)
	for _, n := range before.Nodes {
		if n.Kind != "gateway" {
			r.awaitLogged(n, "the cell follows rules 2", moreThanDamage)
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
func (r *rig) bootOn(wrong release) (putRightBack func()) {
	var outages, wrongPrograms []int
	for _, machine := range r.Machines() {
		outages = append(outages, r.inject(cell.OnMachine(cell.Kill, machine).Lasting(untilHealed)))
		wrongPrograms = append(wrongPrograms, r.inject(cell.OnMachine(cell.WrongPrograms, machine).Lasting(untilHealed)))
	}
	r.install(wrong)
	r.heal(outages...)
	return func() {
		r.install(current)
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
	return "ledgerline"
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
			w.expectLink(meta.OldestRules)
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
	r.await("the old program of "+becauseOf+" to be seen", func(s cell.Status) bool { return s.Node(becauseOf).NewestRules == meta.OldestRules })
	printed, err := r.command("switch-rules", "2")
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

// isForeignToThisTree tries this tree's bolt on a copy of a running executor's store.
func (r *rig) isForeignToThisTree(n cell.Node) bool {
	copied, err := os.MkdirTemp(r.TempDir(), "")
	r.must(err)
	defer os.RemoveAll(copied)
	if err := os.CopyFS(copied, os.DirFS(filepath.Join(n.Dir, "store"))); err != nil {
		return false // a file went while it was being copied
	}
	store, err := bolt.Open(variant.Options{Dir: copied, MemoryBytes: 64 << 20})
	if err == nil {
		r.must(store.Close())
	}
	return errors.Is(err, variant.ErrForeignFormat)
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

// expectLink links another user's file, which only the first rules allow.
func (w *witness) expectLink(rules meta.Rules) {
	w.Helper()
	request := meta.Request{Op: meta.OpLink, Path: "/witness/file", ToPath: "/witness/link", As: &meta.User{UID: 1002}}
	if rules >= meta.Rules2 {
		w.demand(meta.NotPermitted, request)
		return
	}
	w.demand(meta.OK, request)
	w.demand(meta.OK, meta.Request{Op: meta.OpUnlink, Path: "/witness/link"})
}

// expect also asks for a lock, which the first rules do not know.
func (w *witness) expect(rules meta.Rules) {
	w.Helper()
	w.expectLink(rules)
	lock := meta.Request{Op: meta.OpAcquire, Handle: w.handle, Space: meta.Flock, LeaseMode: meta.Shared, TTL: 1000}
	_, err := w.session.Do(w.patiently(), &lock)
	explained := errors.Is(err, meta.Invalid) && strings.Contains(err.Error(), "needs rules 2")
	if rules >= meta.Rules2 && err != nil || rules < meta.Rules2 && !explained {
		w.Fatalf("under rules %d a lock gave %v", rules, err)
	}
	w.await(fmt.Sprint("the status to show rules ", rules), func(s cell.Status) bool { return s.Rules == rules })
}
