package test

import (
	"cmp"
	"crypto/sha256"
	"io/fs"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"ledgerline/blob"
	"ledgerline/internal/core/monitor/raftlog"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/daemon/osdisk"
	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// These tests run earlier releases' own programs.

func TestACellOfRules5IsUpgradedAndSwitchedUnderLoad(t *testing.T) {
	r := start(t, setup{machines: 3, release: release4})
	expectNothingLost := r.holdStores()
	h := r.fillFixtures(release4, r.Deployment())
	h.addDefault()
	h.expectRefusal("m1", "switch-rules", "6")

	// The folders are still young, and reach back to the cell's first round.
	h.rollTo(current)
	h.expectWhole()
	h.rollTo(release4)
	h.expectWhole()
	r.age()
	h.rollTo(current)
	r.awaitAttested(meta.Rules6)
	r.expectDeployKeepsFormerNames()

	h.expectRefusal(", /kept/default/sub\n", "switch-rules", "6")
	r.mustCommand("retain", "-r", "--default", "0", "--mode", "none", "/kept/default")
	h.expectRefusal(", /kept/default/draft\n", "switch-rules", "6")
	h.demand(meta.OK, meta.Request{Op: meta.OpClose, Handle: h.draft})
	h.described = h.describe()

	// The command of release 0.4.0 would only switch, and leave the store open to its own collect.
	printed, err := h.oldCommand("switch-rules", "6").CombinedOutput()
	if err == nil || !strings.Contains(string(printed), "too old") {
		t.Fatalf("the old switch-rules gave %v: %s", err, printed)
	}
	admin, err := r.client.Admin("")
	r.must(err)
	r.must(admin.SwitchRules(r.patiently(), meta.Rules6)) // as it did while gateways let it
	r.await("an alarm for the migration", isMigrating)
	h.expectWhole()
	r.mustCommand("switch-rules", "7") // which must first end the migration
	r.await("the alarm to end", func(s cell.Status) bool { return s.Whole() && !isMigrating(s) && s.Rules == meta.Rules7 })
	printed, err = h.oldCommand("collect").CombinedOutput()
	if err == nil || !strings.Contains(string(printed), "has-a-trash") {
		t.Errorf("the old collect gave %v: %s", err, printed)
	}
	h.expectWhole()
	h.expectPathsProtected()
	h.demand(meta.Retained, meta.Request{Op: meta.OpUnlink, Path: "/kept/default/draft"})
	h.expectOldMountWorks()
	h.expectStillBarred()

	r.serve()
	r.mustCommand("fsck")
	r.expectNoErrors()
	r.expectEjectedOnly()
	expectNothingLost()
}

func TestACellOfRules6IsUpgradedAndSwitchedUnderLoad(t *testing.T) {
	r := start(t, setup{machines: 3, release: release5})
	expectNothingLost := r.holdStores()
	h := r.fillFixtures(release5, r.Deployment())
	save := func(text string) {
		h.inOldMount(func(dir string) { h.must(os.WriteFile(dir+"/busy/saved", []byte(text), 0o644)) })
	}
	for _, text := range []string{"first", "second", "third"} {
		save(text)
	}
	h.expectRefusal("m1", "switch-rules", "7")

	h.rollTo(current)
	h.expectWhole()
	h.rollTo(release5)
	h.expectWhole()
	r.age()
	h.rollTo(current)
	r.awaitAttested(meta.Rules7)
	h.demand(meta.Invalid, meta.Request{Op: meta.OpUnlink, Path: "/busy/f", Flags: meta.IfClosed})
	r.mustCommand("switch-rules", "7")
	r.await("rules 7", func(s cell.Status) bool { return s.Whole() && s.Rules == meta.Rules7 })
	h.expectWhole()
	h.expectPathsProtected()
	h.expectOldMountWorks()
	h.expectStillBarred()

	// The trash of both versions outlives the collect of both releases.
	save("fourth")
	h.old("collect")
	r.mustCommand("collect")
	store, err := blob.Open(h.patiently(), h.client, "")
	h.must(err)
	busy := h.do(meta.Request{Op: meta.OpStat, Path: "/busy"}).Attr.Inode
	records := h.do(meta.Request{Op: meta.OpTrash, At: busy, Name: "saved"}).Trash
	slices.SortFunc(records, func(a, b meta.Trashed) int { return cmp.Compare(a.Version, b.Version) })
	if len(records) != 3 || records[1].Kind != meta.OverwrittenAgain || records[2].Kind != meta.Overwritten {
		t.Fatalf("the trash has %+v", records)
	}
	for i, text := range []string{"first", "second", "third"} {
		h.expectContents(store, &records[i].Attr, text)
	}

	r.serve()
	r.mustCommand("fsck")
	r.expectNoErrors()
	r.expectEjectedOnly()
	expectNothingLost()
}

func TestABackupOfRules6IsImported(t *testing.T) {
	r := prepare(t)
	r.installFirst(setup{release: release5})
	r.bootInstalled(t.TempDir())
	h := r.fillFixtures(release5, r.inCell())
	file, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	h.old("export", file)
	r.halt()

	r.offline(append([]string{"import", file, "--dir", filepath.Join(dir, "cell")}, noStandbys.up...)...)
	r.boot(cell.Options{Dir: dir})
	r.mustCommand("store", "set", h.store)
	h.rejoin()
	h.expectWhole()
	h.expectPathsProtected()
	r.mustCommand("fsck")
	r.expectEjectedOnly()
}

func TestACellOfRules4IsRefusedUntilItsOwnReleaseHasSwitchedIt(t *testing.T) {
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(setup{release: release4})
	r.install(release4OnRules4, "ledgerline")
	r.bootInstalled(dir)
	h := r.fillFixtures(release4, r.inCell())
	// Rules 4 let a figure wrap, here to where it was, and rules 5 then stop it at 0.
	h.old("quota", "set", "/limited", "--bytes", "0")
	for name, size := range map[string]uint64{"a": math.MaxInt64, "b": math.MaxInt64, "c": 2} {
		h.demand(meta.OK, meta.Request{Op: meta.OpCreate, Path: "/limited/" + name, Size: size})
	}
	r.await("a checkpoint of rules 4", func(s cell.Status) bool { return s.Rules == meta.Rules4 && s.Checkpoint > 2 })
	r.halt()

	before := digestsOf(t, filepath.Join(dir, "cell", "data"))
	printed, err := exec.CommandContext(r.patiently(), filepath.Join(programs, "ledgerline"), "up", "--dir", filepath.Join(dir, "cell")).CombinedOutput()
	if err == nil || !strings.Contains(string(printed), "`ledgerline switch-rules 5`") {
		t.Fatalf("up gave %v: %s", err, printed)
	}
	if !maps.Equal(before, digestsOf(t, filepath.Join(dir, "cell", "data"))) {
		t.Error("the refusal changed the nodes' folders")
	}

	r.bootInstalled(dir)
	r.awaitAttested(meta.Rules5)
	h.old("switch-rules", "5")
	h.old("rm", "/limited/a", "/limited/b", "/limited/c")
	h.old("quota", "set", "/limited", "--bytes", "1000")
	h.old("fsck") // which lasts until checkpoints of rules 5 have been certified
	r.halt()

	// The logs and the kept checkpoints still begin under rules 4.
	r.install(current)
	r.bootInstalled(dir)
	r.awaitAttested(meta.Rules6)
	if usage := r.do(meta.Request{Op: meta.OpUsage, Path: "/limited"}).Usage; usage.Bytes != 0 {
		t.Fatalf("the figure has not gone wrong: %+v", usage)
	}
	r.mustCommand("switch-rules", "7")
	r.await("rules 7", func(s cell.Status) bool { return s.Rules == meta.Rules7 && !isMigrating(s) })
	h.rejoin()
	h.expectWhole()
	h.expectPathsProtected()
	h.expectStillBarred()
	r.mustCommand("fsck")
}

// Its leaders add no leap to a recovered log, and so would draw the numbers of lost rounds again.
func TestTheReleaseOfRules5RefusesARecoveredCellUntilItHasLeapt(t *testing.T) {
	r := prepare(t)
	dir := t.TempDir()
	r.installFirst(setup{release: release4})
	r.bootInstalled(dir)
	r.do(meta.Request{Op: meta.OpCreate, Path: "kept"})
	logs := filepath.Join(r.inCell(), "logs")
	r.halt()
	printed, err := exec.CommandContext(r.patiently(), filepath.Join(programs, "ledgerline"), "recover", "--dir", filepath.Join(dir, "cell"), "--accept-loss").CombinedOutput()
	if err != nil {
		t.Fatalf("recover gave %v: %s", err, printed)
	}

	up := exec.Command(filepath.Join(r.installed, "ledgerline"), slices.Concat([]string{"up", "--dir", filepath.Join(dir, "cell")}, noStandbys.up)...)
	r.must(up.Start())
	refused := false
	for deadline := time.Now().Add(patience); !refused && time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		refused = exec.Command("grep", "-rq", "follows rules 100[45]", logs).Run() == nil
	}
	r.must(up.Process.Signal(os.Interrupt))
	_ = up.Wait() // it may say that the cell never started
	if !refused {
		t.Fatal("the old monitors did not refuse the log")
	}

	r.install(current)
	r.bootInstalled(dir)
	r.await("every monitor to save its true rules", func(s cell.Status) bool {
		return s.Whole() && !slices.ContainsFunc(append(s.With("leader"), s.With("follower")...), barsRelease4)
	})
	r.halt()
	r.install(release4)
	r.bootInstalled(dir)
	r.do(meta.Request{Op: meta.OpStat, Path: "kept"})
}

// barsRelease4 reads the log of a monitor that runs, and says yes if that fails.
func barsRelease4(monitor cell.Node) bool {
	storage, err := raftlog.Read(osdisk.Dir(monitor.Dir), new(raftpb.Snapshot))
	if err != nil {
		return true
	}
	snapshot, _ := storage.Snapshot()
	saved := new(wire.State)
	err = proto.Unmarshal(snapshot.Data, saved)
	return err != nil || wire.RulesOf(saved) > meta.Rules5
}

func TestABackupOfRules5IsImported(t *testing.T) {
	r := prepare(t)
	r.installFirst(setup{release: release4})
	r.bootInstalled(t.TempDir())
	h := r.fillFixtures(release4, r.inCell())
	h.addDefault()
	file, dir := filepath.Join(t.TempDir(), "backup"), t.TempDir()
	h.old("export", file)
	h.demand(meta.OK, meta.Request{Op: meta.OpClose, Handle: h.draft})
	h.described = h.describe()
	r.halt()

	printed := r.offline(append([]string{"import", file, "--dir", filepath.Join(dir, "cell")}, noStandbys.up...)...)
	if !strings.Contains(printed, ", /kept/default/sub\n") {
		t.Errorf("the import did not name a default:\n%s", printed)
	}
	r.boot(cell.Options{Dir: dir})
	r.mustCommand("store", "set", h.store)
	h.rejoin()
	h.expectWhole()
	h.expectPathsProtected()
	h.demand(meta.Retained, meta.Request{Op: meta.OpUnlink, Path: "/kept/default/draft"})
	h.demand(meta.Retained, fileRequest("/kept/default/sub/new", 1))
	r.mustCommand("fsck")
	r.expectEjectedOnly()
}

func isMigrating(s cell.Status) bool {
	return slices.ContainsFunc(s.Alarms, func(alarm string) bool { return strings.Contains(alarm, "not yet migrated") })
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
			if s.Rules == meta.Rules5 {
				h.demand(meta.OK, meta.Request{Op: meta.OpRetain, Path: "/busy/f", RetainMode: meta.Governance, Until: 1})
				h.expectFormerNames(s)
			}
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
