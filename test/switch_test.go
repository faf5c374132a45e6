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

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/encoding/protowire"

	"ledgerline/api"
	"ledgerline/blob"
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// These tests run earlier releases' own programs.

func TestACellOfTheLastReleaseIsUpgradedAndSwitchedUnderLoad(t *testing.T) {
	upgradeAndSwitch(t, release7, meta.Rules8)
}

func TestACellOfRules7IsUpgradedAndSwitchedUnderLoad(t *testing.T) {
	upgradeAndSwitch(t, release6, meta.Rules7)
}

func upgradeAndSwitch(t *testing.T, from release, rules meta.Rules) {
	r := start(t, setup{machines: 3, release: from})
	expectNothingLost := r.holdStores()
	h := r.fillFixtures(from, r.Deployment())
	for _, text := range []string{"first", "second", "third"} {
		h.save(text)
	}
	h.expectRefusal("m1", "switch-rules", fmt.Sprint(rules+1))

	// The folders are still young, and reach back to the cell's first round.
	h.rollTo(current)
	h.expectWhole()
	h.rollTo(from)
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

// The warden of 0.6.0 starts the executors by links with their former names. This release's, at the end, has none.
func TestACellOfRules5ComesForwardByWayOfTheLastRelease(t *testing.T) {
	r := prepare(t)
	dir := t.TempDir()
	// With no standby to take its seat, each executor would wait 30 s for its turn in an upgrade.
	boot := func(from string) { r.boot(cell.Options{Dir: dir, Programs: from, Args: []string{"--standbys", "1"}}) }
	r.installFirst(setup{release: release4, others: []release{release6}})
	boot(r.installed)
	h := r.fillFixtures(release4, r.inCell())
	h.addDefault()
	h.demand(meta.OK, meta.Request{Op: meta.OpClose, Handle: h.draft})
	h.old("retain", "-r", "--default", "0", "--mode", "none", "/kept/default")
	r.halt()
	r.expectFolderRefused(dir, "`ledgerline switch-rules 7` first")

	// A switch that passes over the migration leaves that to be done.
	r.install(release6)
	boot(r.installed)
	r.switchUnmigrated(meta.Rules6)
	r.switchUnmigrated(meta.Rules7)
	r.awaitCheckpoints(2)
	r.halt()
	r.expectFolderRefused(dir, "`ledgerline switch-rules 7` again")

	boot(r.installed)
	h.rejoin()
	h.from = release6
	h.old("switch-rules", "7")
	h.described = h.describe()
	r.awaitCheckpoints(untilTrimmed)
	h.rollTo(current)
	r.switchToNewest()
	r.halt()
	boot(programs)
	h.rejoin()
	r.expectFormerNames(r.awaitWhole())
	h.expectWhole()
	h.demand(meta.Retained, meta.Request{Op: meta.OpUnlink, Path: "/kept/default/draft"})
	h.expectRefusal("resume by its inode", "watch", "--cursor", fmt.Sprint(h.cursors[0]), "/fed")
	h.expectClientRefused(release4, "no application protocol")
	h.expectNewBackupWhole()
}

// One machine is then put back as it was under rules 6.
func TestACellOfRules6ComesForwardByWayOfTheLastRelease(t *testing.T) {
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(setup{release: release5, others: []release{release6}})
	r.boot(cell.Options{Dir: dir, Programs: r.installed, Machines: 3, Settings: "standbys = 1"})
	h := r.fillFixtures(release5, r.Deployment())
	for _, text := range []string{"first", "second", "third"} {
		h.save(text)
	}
	h.expectRefusal("`ledgerline switch-rules 7` first", "deploy", r.ClusterFile(), "--dir", r.Deployment())
	stale := r.inject(cell.OnMachine(cell.RollBack, "c").Lasting(untilHealed))

	h.rollTo(release6)
	h.from = release6
	r.awaitAttested(meta.Rules7)
	h.old("switch-rules", "7")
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
	h.expectOverwritesKept(meta.OverwrittenAgain)
	h.expectClientRefused(release5, "its first frame is of kind 4")
	h.expectNewBackupWhole()
}

func TestACellThatCouldReplayRules6IsRefusedUntilTheLastReleaseHasRunOn(t *testing.T) {
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(setup{release: release5, others: []release{release6}})
	r.bootInstalled(dir)
	r.do(meta.Request{Op: meta.OpCreate, Path: "kept"})
	r.halt()
	r.install(release6)
	r.bootInstalled(dir)
	r.awaitAttested(meta.Rules7)

	// With one seat away the log cannot be trimmed, however slow this test is.
	admin, err := r.client.Admin("")
	r.must(err)
	r.inject(cell.On(cell.Pause, r.awaitWhole().With("active")[0].ID).Lasting(untilHealed))
	r.must(admin.SwitchRules(r.patiently(), meta.Rules7))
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

// switchUnmigrated calls a gateway of 0.6.0 as its "switch-rules" does, but mends nothing afterwards.
func (r *rig) switchUnmigrated(rules meta.Rules) {
	r.Helper()
	r.awaitAttested(rules)
	conn, err := grpc.NewClient(r.config.Cells[0].Gateways[0], grpc.WithTransportCredentials(credentials.NewTLS(r.identity())))
	r.must(err)
	defer conn.Close()
	const storeMarked = 3 // a field that only that release has
	request := &api.SwitchRulesRequest{Rules: uint32(rules)}
	request.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, storeMarked, protowire.VarintType), 1))
	_, err = api.NewCellClient(conn).SwitchRules(r.patiently(), request)
	r.must(err)
}

func (r *rig) switchToNewest() {
	r.Helper()
	present := r.await("the cell's rules", func(s cell.Status) bool { return s.Rules != 0 }).Rules
	for rules := present + 1; rules <= meta.NewestRules; rules++ {
		r.awaitAttested(rules)
		r.mustCommand("switch-rules", fmt.Sprint(rules))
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
	refusing.Go(func() {
		r.expectRefusedUntouched(filepath.Join(data, "data"), "`ledgerline switch-rules 7` first", "warden", "--machine", machine, "--data", data)
	})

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
