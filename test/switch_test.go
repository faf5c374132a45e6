package test

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// These tests run earlier releases' own programs.

func TestACellOfTheLastReleaseIsUpgradedAndSwitchedUnderLoad(t *testing.T) {
	r := start(t, setup{machines: 3, release: release7})
	expectNothingLost := r.holdStores()
	h := r.fillFixtures(release7, r.Deployment())
	for _, text := range []string{"first", "second", "third"} {
		h.save(text)
	}
	h.expectRefusal("m1", "switch-rules", "9")

	// The folders are still young, and reach back to the cell's first round.
	h.rollTo(current)
	h.expectWhole()
	h.rollTo(release7)
	h.expectWhole()
	r.age()
	h.rollTo(current)
	r.switchToNewest()
	h.expectWhole()
	h.expectPathsProtected()
	h.expectOldMountWorks()
	h.expectStillBarred()

	h.save("fourth")
	h.expectOverwritesKept(meta.Overwritten)

	r.serve()
	r.mustCommand("fsck")
	r.expectNoErrors()
	r.expectEjectedOnly()
	expectNothingLost()
}

func (h *fixtures) save(text string) {
	h.inOldMount(func(dir string) { h.must(os.WriteFile(dir+"/busy/saved", []byte(text), 0o644)) })
}

// expectOverwritesKept follows four saves, of which the last came after the switch.
// The trash of both versions must outlive the collect of both releases.
func (h *fixtures) expectOverwritesKept(second meta.TrashKind) {
	h.Helper()
	h.old("collect")
	h.mustCommand("collect")
	store, err := blob.Open(h.patiently(), h.client, "")
	h.must(err)
	busy := h.do(meta.Request{Op: meta.OpStat, Path: "/busy"}).Attr.Inode
	records := h.do(meta.Request{Op: meta.OpTrash, At: busy, Name: "saved"}).Trash
	slices.SortFunc(records, func(a, b meta.Trashed) int { return cmp.Compare(a.Version, b.Version) })
	if len(records) != 3 || records[1].Kind != second || records[2].Kind != meta.Overwritten {
		h.Fatalf("the trash has %+v", records)
	}
	for i, text := range []string{"first", "second", "third"} {
		h.expectContents(store, &records[i].Attr, text)
	}
}

// The wardens are never restarted, an operator keeps the old command, and one machine comes back with the old programs.
func TestWhatIsLeftOfTheLastReleaseAfterTheSwitchDoesNoHarm(t *testing.T) {
	r := start(t, setup{machines: 3, release: release7, settings: "standbys = 1\ngateways = 3"})
	h := r.fillFixtures(release7, r.Deployment())
	h.rollTo(current)
	r.switchToNewest()

	// That release repeats any other refusal for a minute, and keeps the store closed meanwhile.
	moved := filepath.Join(t.TempDir(), "moved")
	r.must(exec.Command("cp", "-a", h.store, moved).Run())
	printed, err := h.oldCommand("store", "set", moved).CombinedOutput()
	if err == nil || !strings.Contains(string(printed), meta.NotPermitted.Error()) || !strings.Contains(string(printed), "which this program lacks") {
		t.Errorf("the last release's store set gave %v: %s", err, printed)
	}
	h.save("the store is open")

	r.expectOnlyGatewaysAreServers()
	r.expectOldGatewayUnserved("c")
	h.expectWhole()
}

// expectOnlyGatewaysAreServers looks at the certificates that the wardens issue in a rotation.
func (r *rig) expectOnlyGatewaysAreServers() {
	r.Helper()
	r.step(r.Deployment(), "rotate")
	for _, n := range r.awaitWhole().Nodes {
		keys, err := pki.ReadCredentials(filepath.Join(r.Folder(n.Machine), "keys", r.config.Cells[0].Name, n.ID+".pem"))
		r.must(err)
		if isServer := pki.IsForServer(keys.Certificate); isServer != (n.Kind == "gateway") {
			r.Errorf("the certificate of %s is valid for a server: %v", n.ID, isServer)
		}
	}
}

// expectOldGatewayUnserved boots a machine with the last release's programs. Its gateway would call a request of the new rules invalid.
func (r *rig) expectOldGatewayUnserved(machine string) {
	r.Helper()
	before := r.awaitWhole()
	r.install(release7)
	r.inject(cell.OnMachine(cell.Kill, machine))
	r.await("the old gateway to be named", func(cell.Status) bool {
		printed, _ := r.command("status")
		return strings.Contains(printed, "g3 needs another release")
	})
	for range 10 { // each client chooses its gateway anew
		c, err := client.Dial(r.patiently(), r.config, client.Options{})
		r.must(err)
		_, err = c.Do(r.patiently(), &meta.Request{Op: meta.OpAudit})
		c.Close()
		r.must(err)
	}
	r.install(current)
	r.awaitBooted(machine, before)
}

func TestACellOfRules5ComesForwardByWayOfTheLastRelease(t *testing.T) {
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(setup{release: release4, others: []release{release6, release7}})
	r.bootInstalled(dir)
	h := r.fillFixtures(release4, r.inCell())
	h.addDefault()
	h.demand(meta.OK, meta.Request{Op: meta.OpClose, Handle: h.draft})
	h.old("retain", "-r", "--default", "0", "--mode", "none", "/kept/default")
	h.comeForward(dir)
	r.expectFormerNames(r.awaitWhole())
	h.expectWhole()
	h.demand(meta.Retained, meta.Request{Op: meta.OpUnlink, Path: "/kept/default/draft"})
	h.expectRefusal("resume by its inode", "watch", "--cursor", fmt.Sprint(h.cursors[0]), "/fed")
	h.expectClientRefused(release4, "no application protocol")
	h.expectNewBackupWhole()
}

func TestACellOfRules6ComesForwardByWayOfTheLastRelease(t *testing.T) {
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(setup{release: release5, others: []release{release6, release7}})
	r.bootInstalled(dir)
	h := r.fillFixtures(release5, r.inCell())
	for _, text := range []string{"first", "second", "third"} {
		h.save(text)
	}
	h.comeForward(dir)
	h.expectWhole()
	h.expectStillBarred()
	h.save("fourth")
	h.expectOverwritesKept(meta.OverwrittenAgain)
	h.expectClientRefused(release5, "its first frame is of kind 4")
	h.expectNewBackupWhole()
}

// comeForward takes a cell that "up" runs through each step that this release's refusals name.
func (h *fixtures) comeForward(dir string) {
	h.Helper()
	for _, step := range []struct {
		by    release
		rules meta.Rules
		named string
	}{
		{release6, meta.Rules7, "release 0.6.0, and run that release's `ledgerline switch-rules 7`; then"},
		{release7, meta.Rules8, stepFromRules7},
	} {
		h.halt()
		h.expectFolderRefused(dir, step.named)
		h.install(step.by)
		h.bootInstalled(dir)
		h.rejoin()
		h.from = step.by
		h.switchUpTo(step.rules, h.old)
		if step.rules == meta.Rules7 && h.draft != 0 {
			h.described = h.describe() // the migration has changed what a default's files show
		}
		h.awaitCheckpoints(untilTrimmed)
	}
	h.halt()
	h.install(current)
	h.bootInstalled(dir)
	h.rejoin()
	h.switchToNewest()
}

const stepFromRules7 = "no longer has: run it with release 0.7.0, and run that release's `ledgerline switch-rules 8` first"

// One machine is then put back as it was under rules 7.
func TestACellOfRules7ComesForwardByWayOfTheLastRelease(t *testing.T) {
	r := prepare(t)
	r.installFirst(setup{release: release6, others: []release{release7}})
	r.boot(cell.Options{Dir: t.TempDir(), Programs: r.installed, Machines: 3, Settings: "standbys = 1"})
	h := r.fillFixtures(release6, r.Deployment())
	for _, text := range []string{"first", "second", "third"} {
		h.save(text)
	}
	stale := r.inject(cell.OnMachine(cell.RollBack, "c").Lasting(untilHealed))
	h.rollTo(release7)
	h.from = release7
	h.expectRefusal(stepFromRules7, "deploy", r.ClusterFile(), "--dir", r.Deployment())

	// Each warden restarts. The other machines' monitors say meanwhile that they have been brought forward, by which they mean rules 7.
	for _, machine := range r.Machines() {
		before := r.awaitWhole()
		off := r.inject(cell.OnMachine(cell.Kill, machine).Lasting(untilHealed))
		if machine == "a" {
			r.expectWardenRefuses(filepath.Join(r.Deployment(), "machines", machine), r.Folder(machine), stepFromRules7)
		}
		r.heal(off)
		r.awaitBooted(machine, before)
	}

	// This release is installed too early, and no node is restarted with it.
	before := r.awaitWhole()
	r.install(current)
	after := r.await("every node to need another release", func(s cell.Status) bool { return len(unfit(s)) == len(s.Nodes) })
	for _, n := range before.Nodes {
		if after.Node(n.ID).PID != n.PID {
			t.Errorf("%s was restarted", n.ID)
		}
	}
	r.install(release7)

	r.switchUpTo(meta.Rules8, h.old)
	r.awaitCheckpoints(untilTrimmed)
	h.rollTo(current)
	r.switchToNewest()
	r.heal(stale)
	r.await("the stale machine to catch up", func(s cell.Status) bool {
		return s.Whole() && len(unfit(s)) == 0 && !slices.ContainsFunc(s.Nodes, isAway)
	})
	r.awaitLoggedByWarden("c", "from before the cell's upgrade")
	h.expectWhole()
	h.expectStillBarred()
	h.save("fourth")
	h.expectOverwritesKept(meta.Overwritten)
	h.expectNewBackupWhole()
}

// awaitBooted passes over a status from before the machine went down.
func (r *rig) awaitBooted(machine string, before cell.Status) {
	r.Helper()
	isOld := func(n cell.Node) bool { return n.Machine == machine && (n.PID == 0 || n.PID == before.Node(n.ID).PID) }
	r.await("the nodes of "+machine+" to be back", func(s cell.Status) bool { return s.Whole() && !slices.ContainsFunc(s.Nodes, isOld) })
}

func (r *rig) expectWardenRefuses(machine, data, step string) {
	r.Helper()
	r.expectRefusedUntouched(filepath.Join(data, "data"), step, "warden", "--machine", machine, "--data", data)
}

func TestACellThatCouldReplayRules7IsRefusedUntilTheLastReleaseHasRunOn(t *testing.T) {
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(setup{release: release6, others: []release{release7}})
	r.bootInstalled(dir)
	r.do(meta.Request{Op: meta.OpCreate, Path: "kept"})
	r.halt()
	r.install(release7)
	r.bootInstalled(dir)
	r.awaitAttested(meta.Rules8)

	// With one seat away the log cannot be trimmed, however slow this test is.
	admin, err := r.client.Admin("")
	r.must(err)
	r.inject(cell.On(cell.Pause, r.awaitWhole().With("active")[0].ID).Lasting(untilHealed))
	r.must(admin.SwitchRules(r.patiently(), meta.Rules8))
	r.awaitCheckpoints(2)
	r.halt()
	r.expectRefusedUntouched(filepath.Join(dir, "cell"), "has said healthy for a minute", "up", "--dir", filepath.Join(dir, "cell"))

	r.bootInstalled(dir)
	r.awaitWhole()
	r.awaitCheckpoints(untilTrimmed)
	r.halt()
	r.install(current)
	r.bootInstalled(dir)
	r.do(meta.Request{Op: meta.OpStat, Path: "kept"})
}

// untilTrimmed is how many checkpoints take a healthy cell's log past the present round.
const untilTrimmed = judge.CurrentCheckpoints + 8

func (r *rig) awaitCheckpoints(count uint64) {
	r.Helper()
	goal := r.await("a checkpoint", func(s cell.Status) bool { return s.Checkpoint > 0 }).Checkpoint + count
	r.await(fmt.Sprint("checkpoint ", goal), func(s cell.Status) bool { return s.Checkpoint >= goal })
}

func (r *rig) switchToNewest() {
	r.Helper()
	r.switchUpTo(meta.NewestRules, func(args ...string) { r.mustCommand(args...) })
}

// switchUpTo runs some release's command for each version in turn.
func (r *rig) switchUpTo(last meta.Rules, run func(args ...string)) {
	r.Helper()
	present := r.await("the cell's rules", func(s cell.Status) bool { return s.Rules != 0 }).Rules
	for rules := present + 1; rules <= last; rules++ {
		r.awaitAttested(rules)
		run("switch-rules", fmt.Sprint(rules))
		r.await(fmt.Sprint("rules ", rules), func(s cell.Status) bool { return s.Whole() && s.Rules == rules })
	}
}

func isAway(n cell.Node) bool { return n.Role == "down" || n.Role == "rebuilding" }

func (r *rig) awaitLoggedByWarden(machine, words string) {
	r.Helper()
	r.await("the warden to say "+words, func(cell.Status) bool { return strings.Contains(r.logOf(machine, "warden.log"), words) })
}

func (r *rig) expectFolderRefused(dir, step string) {
	r.Helper()
	folder := filepath.Join(dir, "cell")
	for _, command := range []string{"up", "recover"} {
		r.expectRefusedUntouched(folder, step, command, "--dir", folder)
	}
	r.expectRefusedUntouched(folder, step, "up", "--dir", folder, "--cells", "2", "--rated-load", "1234")
}

// expectRefusedUntouched runs a command of this release on the folder of a stopped cell.
func (r *rig) expectRefusedUntouched(folder, step string, args ...string) {
	r.Helper()
	command := args[0]
	before := digestsOf(r.T, folder)
	printed, err := exec.CommandContext(r.patiently(), filepath.Join(programs, "ledgerline"), args...).CombinedOutput()
	if err == nil || !strings.Contains(string(printed), step) {
		r.Errorf("%s gave %v: %s", command, err, printed)
	}
	after := digestsOf(r.T, folder)
	for path := range maps.Keys(after) {
		if before[path] != after[path] {
			r.Errorf("the refusal by %s changed %s", command, path)
		}
	}
	if len(after) < len(before) {
		r.Errorf("the refusal by %s removed files", command)
	}
}

// expectClientRefused shows that no command of an older release can remove contents, or call a sound cell damaged.
func (h *fixtures) expectClientRefused(of release, saying string) {
	h.Helper()
	older := *h
	older.from = of
	var trying sync.WaitGroup
	for _, args := range [][]string{{"collect", "--accept-loss"}, {"fsck"}, {"export", filepath.Join(h.TempDir(), "backup")}} {
		command := older.oldCommand(args...)
		trying.Go(func() {
			printed, err := command.CombinedOutput()
			if err == nil || !strings.Contains(string(printed), saying) {
				h.Errorf("the older release's %s gave %v: %s", args[0], err, printed)
			}
		})
	}
	trying.Wait()
}

// expectNewBackupWhole ends the cell, and goes on in one that is imported from it.
func (h *fixtures) expectNewBackupWhole() {
	h.Helper()
	file := filepath.Join(h.TempDir(), "backup")
	h.mustCommand("fsck")
	h.mustCommand("export", file)
	h.halt()
	h.importAndRejoin(file)
	h.expectWhole()
	h.expectPathsProtected()
}

// importAndRejoin returns what the import printed.
func (h *fixtures) importAndRejoin(file string) (printed string) {
	dir := h.TempDir()
	printed = h.offline(append([]string{"import", file, "--dir", filepath.Join(dir, "cell")}, noStandbys.up...)...)
	h.boot(cell.Options{Dir: dir})
	h.mustCommand("store", "set", h.store)
	h.from = current
	h.rejoin()
	return printed
}

// Meanwhile a warden of this release refuses the stopped cell, once no other machine has vouched for it.
func TestABackupOfRules6IsImported(t *testing.T) {
	r := prepare(t)
	r.installFirst(setup{release: release5})
	r.boot(cell.Options{Dir: t.TempDir(), Programs: r.installed, Machines: 3, Settings: "standbys = 0"})
	h := r.fillFixtures(release5, r.Deployment())
	machine, data := filepath.Join(r.Deployment(), "machines", "a"), r.Folder("a")
	file := filepath.Join(t.TempDir(), "backup")
	h.old("export", file)
	r.halt()
	var refusing sync.WaitGroup
	defer refusing.Wait()
	refusing.Go(func() { r.expectWardenRefuses(machine, data, "`ledgerline switch-rules 7`; then") })

	h.importAndRejoin(file)
	h.expectWhole()
	h.expectPathsProtected()
	r.mustCommand("fsck")
	r.expectEjectedOnly()
}

func TestABackupOfRules7IsImported(t *testing.T) {
	r := prepare(t)
	r.installFirst(setup{release: release6})
	r.bootInstalled(t.TempDir())
	h := r.fillFixtures(release6, r.inCell())
	file := filepath.Join(t.TempDir(), "backup")
	h.old("export", file)
	r.halt()

	h.importAndRejoin(file)
	h.expectWhole()
	h.expectPathsProtected()
	r.mustCommand("fsck")
	r.expectEjectedOnly()
}

func TestABackupOfRules5IsImported(t *testing.T) {
	r := prepare(t)
	r.installFirst(setup{release: release4})
	r.bootInstalled(t.TempDir())
	h := r.fillFixtures(release4, r.inCell())
	h.addDefault()
	file := filepath.Join(t.TempDir(), "backup")
	h.old("export", file)
	h.demand(meta.OK, meta.Request{Op: meta.OpClose, Handle: h.draft})
	h.described = h.describe()
	r.halt()

	printed := h.importAndRejoin(file)
	if !strings.Contains(printed, ", /kept/default/sub\n") {
		t.Errorf("the import did not name a default:\n%s", printed)
	}
	h.expectWhole()
	h.expectPathsProtected()
	h.demand(meta.Retained, meta.Request{Op: meta.OpUnlink, Path: "/kept/default/draft"})
	h.demand(meta.Retained, fileRequest("/kept/default/sub/new", 1))
	r.mustCommand("fsck")
	r.expectEjectedOnly()
}

// rollTo installs a release, and waits while the nodes restart with it in turn. Meanwhile it
// sends the writes whose rules have changed, which every mix of programs must answer alike.
func (h *fixtures) rollTo(to release) {
	h.Helper()
	former := h.awaitWhole().Nodes[0].Release
	h.install(to)
	for _, n := range h.Status().Nodes {
		h.await(n.ID+" to run another release than "+former, func(s cell.Status) bool {
			h.demand(meta.Exists, meta.Request{Op: meta.OpHold, Path: "/kept/held/f", Name: "case"})
			h.demand(meta.OK, meta.Request{Op: meta.OpHold, Path: "/busy/f", Name: "passing"})
			h.demand(meta.OK, meta.Request{Op: meta.OpUnhold, Path: "/busy/f", Name: "passing"})
			h.demand(meta.OK, meta.Request{Op: meta.OpSetAttr, Path: "/busy/f", Set: meta.SetSize, Size: uint64(len(h.cursors))})
			h.addEvent()
			return s.Node(n.ID).Release != former && s.Node(n.ID).Release != ""
		})
	}
	h.awaitWhole()
}

func (r *rig) expectRefusal(naming string, args ...string) {
	r.Helper()
	printed, err := r.command(args...)
	if err == nil || !strings.Contains(printed, naming) {
		r.Fatalf("ledgerline %s was not refused with %q: %v", args[0], naming, err)
	}
}

// bootInstalled has "up" start or resume a small cell, with the programs that are installed.
func (r *rig) bootInstalled(dir string) {
	r.boot(cell.Options{Dir: dir, Programs: r.installed, Args: noStandbys.up})
}

func (r *rig) halt() {
	r.client.Close()
	err := r.Stop()
	r.Cell = nil
	r.must(err)
}

func digestsOf(t *testing.T, dir string) map[string][sha256.Size]byte {
	digests := map[string][sha256.Size]byte{}
	setUp(t, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		data, err := os.ReadFile(path)
		digests[path] = sha256.Sum256(data)
		return err
	}))
	return digests
}
