package test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/lab/celltest"
	"ledgerline/internal/lab/drill"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

// fleet is a rig whose cluster was deployed, to machines that are loopback addresses.
type fleet struct {
	*rig
	dir     string
	network string
	// settings and machines are the cluster file.
	settings string
	machines map[string]string
	wardens  map[string]*exec.Cmd
	// from is the folder of the programs to install.
	from string
	// copiesFolders gives each warden a copy of its folder at its first start, and none after that.
	copiesFolders bool
}

// startFleet starts a machine for each name.
func startFleet(t *testing.T, settings string, names ...string) *fleet {
	f := prepareFleet(t, settings)
	for _, name := range names {
		f.list(name, "")
	}
	f.start()
	return f
}

func prepareFleet(t *testing.T, settings string) *fleet {
	t.Parallel()
	takeTurn(t)
	return &fleet{
		rig: &rig{T: t}, dir: t.TempDir(), network: fmt.Sprintf("127.%d.%d.", 1+rand.N(250), rand.N(250)),
		settings: settings, machines: map[string]string{}, wardens: map[string]*exec.Cmd{}, from: programs,
	}
}

// start deploys the machines that are listed.
func (f *fleet) start() {
	t := f.T
	f.install()
	f.deploy()
	t.Cleanup(func() { celltest.KeepLogs(t, f.dir) })
	t.Cleanup(f.stop)
	for name := range f.machines {
		f.boot(name)
	}
	var err error
	f.config, err = client.LoadConfig(f.path("deployment", "client.toml"))
	f.must(err)
	f.client, err = client.Dial(f.patiently(), f.config, client.Options{Patience: patience})
	f.must(err)
	t.Cleanup(f.client.Close)
	f.Cell, err = cell.Observe(f.patiently(), f.path("deployment", "client.toml"), t.Output())
	f.must(err)
	f.ExcuseEjections()
	f.awaitSeatsApart()
}

func (f *fleet) path(names ...string) string { return filepath.Join(f.dir, filepath.Join(names...)) }

func (f *fleet) load() {
	var err error
	f.drill, err = drill.Start(f.patiently(), f.Cell, drill.Load{
		Files: form(2000, 100_000), Sessions: form(20, 2000), OpsPerS: form(500, *soakRate), Seed: *seed,
	})
	f.must(err)
	f.Cleanup(func() { f.finish() })
	f.serve()
}

// install puts new copies of the programs in place of the old, as a package manager would.
func (f *fleet) install() {
	f.must(os.MkdirAll(f.path("bin"), 0o755))
	built, err := filepath.Glob(filepath.Join(f.from, "ledgerline*"))
	f.must(err)
	for _, program := range built {
		// Another process copies, so that no fork of this one holds the file open for writing.
		f.must(exec.Command("cp", program, f.path("bin", "new")).Run())
		f.must(os.Rename(f.path("bin", "new"), f.path("bin", filepath.Base(program))))
	}
}

// list puts a machine in the cluster file. Its name is one letter, which gives its address.
func (f *fleet) list(name, more string) {
	f.machines[name] = fmt.Sprintf("[[machines]]\nname = %q\nhost = \"%s%d\"\ncores = 8\n%s\n", name, f.network, name[0], more)
}

// deploy reports whether any node moves. The wardens read their folders where they are written.
func (f *fleet) deploy() (moves bool) {
	f.Helper()
	for {
		printed, err := f.tryDeploy()
		if err == nil {
			f.Logf("deploy:\n%s", printed)
			return strings.Contains(printed, " moves ")
		}
		_, id, _ := strings.Cut(printed, "nothing was written, since ")
		if id, _, _ = strings.Cut(id, " "); id == "" {
			f.Fatalf("%v: %s", err, printed)
		}
		f.await(id+" to be ready", func(s cell.Status) bool {
			return f.placed(id) == s.Node(id).Machine && s.Node(id).Role != "down" && s.Node(id).Role != "rebuilding"
		})
	}
}

// clusterFile writes the cluster file in one step, since a `deploy` may be reading it, and returns its path.
func (f *fleet) clusterFile() string {
	text := f.settings + "\n"
	for name := 'a'; name <= 'z'; name++ {
		text += f.machines[string(name)]
	}
	f.must(pki.WritePrivate(f.path("cluster.toml"), []byte(text)))
	return f.path("cluster.toml")
}

func (f *fleet) tryDeploy() (string, error) {
	args := []string{"deploy", f.clusterFile(), "--dir", f.path("deployment")}
	printed, err := exec.Command(f.path("bin", "ledgerline"), args...).CombinedOutput()
	return string(printed), err
}

// copyFolder takes the deployment's lock, since a `deploy` may be replacing the files.
func (f *fleet) copyFolder(name string) {
	folder := deploy.Folder(f.path("deployment"))
	unlock, err := folder.Lock()
	f.must(err)
	defer unlock()
	f.must(os.CopyFS(f.path("etc", name), os.DirFS(folder.Machine(name))))
}

func (f *fleet) boot(name string) {
	folder := f.path("deployment", "machines", name)
	if f.copiesFolders {
		_, err := os.Stat(f.path("etc", name))
		if err != nil {
			f.copyFolder(name)
		}
		folder = f.path("etc", name)
	}
	warden := exec.Command(f.path("bin", "ledgerline"), "warden", "--machine", folder, "--data", f.path("data", name))
	warden.Stderr, warden.SysProcAttr = f.Output(), &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	f.must(warden.Start())
	f.wardens[name] = warden
}

// lose kills a machine's warden, and with it the nodes.
func (f *fleet) lose(name string) {
	f.Logf("%s is lost", name)
	f.must(f.wardens[name].Process.Kill())
	_ = f.wardens[name].Wait() // it was killed
	delete(f.wardens, name)
}

func (f *fleet) stop() {
	if f.Cell != nil {
		f.must(f.Stop())
	}
	for _, warden := range f.wardens {
		err := errors.Join(warden.Process.Signal(syscall.SIGTERM), warden.Wait())
		if err != nil {
			f.Error(err)
		}
	}
}

// placed returns the machine that the layout gives a node of the first cell.
func (f *fleet) placed(id string) string {
	layout, err := deploy.Folder(f.path("deployment")).Layout()
	f.must(err)
	nodes := layout.Cells[0].Nodes
	return nodes[slices.IndexFunc(nodes, func(n cluster.Node) bool { return n.ID == id })].Machine
}

func machinesOf(nodes []cell.Node) (machines []string) {
	for _, n := range nodes {
		machines = append(machines, n.Machine)
	}
	slices.Sort(machines)
	return slices.Compact(machines)
}

func (f *fleet) awaitSeatsApart() cell.Status {
	f.Helper()
	return f.await("a whole cell with its seats on three machines", func(s cell.Status) bool {
		return s.Whole() && len(machinesOf(s.With("active"))) == 3 &&
			!slices.ContainsFunc(s.Nodes, func(n cell.Node) bool { return n.Machine != f.placed(n.ID) || n.Outdated })
	})
}

func TestALostMachineIsReplaced(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	f.load()
	before := f.awaitSeatsApart()
	lost := before.With("leader")[0].Machine
	f.lose(lost)
	f.await("three seats to vote without the machine", func(s cell.Status) bool {
		return s.Voting == 3 && !slices.Contains(machinesOf(s.With("active")), lost)
	})
	f.serve()

	delete(f.machines, lost)
	f.list("d", "")
	f.deploy()
	f.boot("d")
	for _, n := range f.awaitSeatsApart().Nodes {
		if old := before.Node(n.ID); old.Machine != lost && n.Kind == "monitor" && n.PID != old.PID {
			t.Errorf("%s restarted to learn an address", n.ID)
		}
	}
	f.serve()
}

func TestTwoLostMachinesOfFiveAreReplaced(t *testing.T) {
	f := startFleet(t, "gateways = 3", "a", "b", "c", "d", "e")
	f.load()
	f.lose("a")
	f.lose("b")
	f.await("three seats to vote without the machines", func(s cell.Status) bool {
		seated := machinesOf(s.With("active"))
		return s.Voting == 3 && !slices.Contains(seated, "a") && !slices.Contains(seated, "b")
	})
	f.serve()

	delete(f.machines, "a")
	delete(f.machines, "b")
	f.list("f", "")
	f.list("g", "")
	f.deploy()
	f.boot("f")
	f.boot("g")
	f.awaitSeatsApart()
	f.serve()

	// Only the successors' votes can make a majority now.
	f.lose("c")
	f.lose("d")
	f.serve()
	f.boot("c")
	f.boot("d")
}

// The other machines start again, and so wait for the lost one's monitor.
func TestALostMachineIsReplacedInACellWithNoLeader(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	f.load()
	f.awaitSeatsApart()
	for _, name := range []string{"a", "b", "c"} {
		f.lose(name)
	}
	f.boot("a")
	f.boot("b")
	f.awaitWaiting(2, "c", "`ledgerline admit`")

	delete(f.machines, "c")
	f.list("d", "")
	if printed, err := f.tryDeploy(); err == nil || !strings.Contains(printed, "has no leader") {
		t.Fatalf("deploy did not ask for the operator's word (%v):\n%s", err, printed)
	}
	f.admit()
	f.serve()
	f.deploy()
	f.boot("d")
	f.awaitSeatsApart()
	f.serve()
}

func TestAMachineIsAddedAndAnotherDrained(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	f.load()
	f.list("d", "")
	f.list("a", "drain = true")
	f.deploy()
	f.boot("d")
	for f.deploy() {
	}
	if machines := machinesOf(f.awaitSeatsApart().Nodes); !slices.Equal(machines, []string{"b", "c", "d"}) {
		t.Errorf("the nodes are on %v", machines)
	}
	f.lose("a")
	f.serve()
	f.expectNoErrors()
}

func TestClientsFollowTheirGateways(t *testing.T) {
	f := startFleet(t, "gateways = 2\nstandbys = 3", "a", "b", "c")
	for i, name := range []string{"a", "b"} {
		spare := string(rune('d' + i))
		f.list(spare, `roles = ["gateway"]`)
		f.list(name, `roles = ["monitor", "executor"]`)
		f.list("c", `roles = ["monitor", "executor"]`)
		f.deploy()
		f.boot(spare)
		f.awaitSeatsApart()
		f.do(meta.Request{Op: meta.OpStat})
	}
	if machines := machinesOf(f.Status().With("serving")); !slices.Equal(machines, []string{"d", "e"}) {
		t.Errorf("the gateways are on %v", machines)
	}
}

func TestProgramsAreUpgradedOneNodeAtATime(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	f.load()
	before := f.awaitSeatsApart()
	f.install()
	for _, old := range before.Nodes {
		f.await(old.ID+" to restart", func(s cell.Status) bool { return s.Node(old.ID).PID != old.PID })
	}
	for _, n := range f.awaitSeatsApart().Nodes {
		if n.Incarnation != before.Node(n.ID).Incarnation {
			t.Errorf("%s lost its data", n.ID)
		}
	}
	f.serve()
	f.expectNoErrors()
	f.expectEjectedOnly()
}

func TestACellIsAddedAndOutlivesTheFirst(t *testing.T) {
	const settings = "gateways = 1\nstandbys = 0\n"
	f := startFleet(t, settings, "a", "b", "c")
	f.do(meta.Request{Op: meta.OpMkdir, Path: "/old", Mode: 0o755})
	f.settings = settings + "cells = 2"
	for name := range f.machines {
		f.list(name, `cells = ["cell-0"]`)
	}
	f.list("d", `cells = ["cell-1"]`)
	f.deploy()
	f.boot("d")

	// This client has known of one cell only.
	session, err := f.client.OpenSession(f.patiently(), patience)
	f.must(err)
	f.await("a volume in the new cell", func(cell.Status) bool {
		_, err := session.MakeVolume(f.patiently(), "/new", 0o755, "cell-1")
		return err == nil
	})
	f.do(meta.Request{Op: meta.OpStat, Path: "/new/../old"})
	for _, name := range []string{"a", "b", "c"} {
		f.lose(name)
	}
	ledgerline := exec.Command(f.path("bin", "ledgerline"), "--config", f.path("deployment", "client.toml"), "mkdir", "-p", "/new/x/y")
	if printed, err := ledgerline.CombinedOutput(); err != nil {
		t.Fatalf("without the first cell: %v: %s", err, printed)
	}
	f.do(meta.Request{Op: meta.OpStat, Path: "/new/x/y"})
}

// The machine keeps its name, as in a recovery, but the old one boots again with its folder and its disk.
func TestAMachineThatGotANewHostIsNoLongerAMember(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	f.load()
	f.lose("c")
	f.must(os.CopyFS(f.path("deployment", "machines", "old"), os.DirFS(f.path("deployment", "machines", "c"))))
	f.must(os.Rename(f.path("data", "c"), f.path("data", "old")))
	f.rehost("c", 1)
	f.deploy()
	f.boot("c")
	f.awaitSeatsApart()

	f.boot("old")
	for end := time.Now().Add(2 * lateness); time.Now().Before(end); time.Sleep(lateness / 20) {
		for _, n := range f.Status().Nodes {
			if strings.HasPrefix(n.Dir, f.path("data", "old")) {
				t.Fatalf("%s is the old machine's", n.ID)
			}
		}
	}
	f.lose("a")
	f.serve()
	f.lose("old")
	f.boot("a")
}

// Its nodes begin a new generation, on the folders that they have.
func TestAMachineIsGivenANewAddress(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	f.load()
	f.rehost("b", 1)
	f.rehost("c", 2)
	expectRefusal := func() {
		printed, err := f.tryDeploy()
		if err == nil || !strings.Contains(printed, "one machine at a time") {
			t.Fatalf("deploy replaced two monitors of three at once (%v):\n%s", err, printed)
		}
	}
	expectRefusal()
	// Nothing removes the file of a recovery that is long past.
	f.must(os.WriteFile(f.path("deployment", f.Status().Name+".recovered"), nil, 0o600))
	expectRefusal()
	f.list("b", "")
	f.deploy()
	f.await("the machine's nodes to begin a new generation", func(s cell.Status) bool {
		return !slices.ContainsFunc(s.Nodes, func(n cell.Node) bool { return n.Machine == "c" && n.Incarnation < incarnation.Generation })
	})
	f.awaitSeatsApart()
	f.lose("a")
	f.serve()
	f.boot("a")
}

// rehost gives a machine an address that no name has.
func (f *fleet) rehost(name string, number int) {
	f.machines[name] = fmt.Sprintf("[[machines]]\nname = %q\nhost = \"%s%d\"\ncores = 8\n", name, f.network, number)
}

// The machine that missed the recovery returns, beside one that has lost its disk since.
func TestAMachineWithAnEmptyDiskStillKnowsOfARecovery(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	ledgerline := func(args ...string) {
		printed, err := exec.Command(f.path("bin", "ledgerline"), args...).CombinedOutput()
		if err != nil {
			t.Fatalf("%v: %v: %s", args, err, printed)
		}
	}
	_, err := f.client.Do(f.patiently(), &meta.Request{Op: meta.OpCreate, Path: "file"})
	f.must(err)
	f.awaitCheckpointsInEveryStore()
	decide := []string{"recover", "--dir", f.path("deployment"), "--accept-loss"}
	for _, name := range []string{"a", "b", "c"} {
		f.must(f.wardens[name].Process.Signal(syscall.SIGTERM))
	}
	for _, name := range []string{"a", "b", "c"} {
		f.must(f.wardens[name].Wait())
		delete(f.wardens, name)
		ledgerline("recover", "gather", f.path(name), "--machine", f.path("deployment", "machines", name), "--data", f.path("data", name))
		decide = append(decide, f.path(name))
	}
	ledgerline(decide...)

	f.must(os.RemoveAll(f.path("data", "b")))
	f.must(os.RemoveAll(f.path("deployment", "machines", "b")))
	f.deploy()
	f.boot("a")
	f.boot("b")
	f.await("the blank monitor to refuse the old log", func(s cell.Status) bool {
		return hasAlarm(s, "on machine b hears only logs from before the cell's last recovery")
	})
}

// The file is from a recovery that is long past, and the administrator's certificate is kept elsewhere.
func TestAnOldRecoveryAndAMissingCertificateLiftNoGuard(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	f.must(os.WriteFile(f.path("deployment", f.Status().Name+".recovered"), nil, 0o600))
	f.rehost("b", 1)
	f.rehost("c", 2)
	printed, err := f.tryDeploy()
	if err == nil || !strings.Contains(printed, "one machine at a time") {
		t.Fatalf("the guard does not hold in the first place (%v):\n%s", err, printed)
	}

	config, err := client.LoadConfig(f.path("deployment", "client.toml"))
	f.must(err)
	f.must(os.Rename(config.Certificate, f.path("elsewhere")))
	printed, err = f.tryDeploy()
	f.must(os.Rename(f.path("elsewhere"), config.Certificate))
	if err == nil {
		t.Errorf("deploy replaced two monitors of a cell that serves:\n%s", printed)
	}
}

// A cell that is out of the administrator's reach looks stopped, and may be serving.
func TestOnlyAFreshRecoveryLiftsTheGuardOfACellThatIsNotReached(t *testing.T) {
	f := startFleet(t, "", "a", "b", "c")
	file := f.path("deployment", f.Status().Name+".recovered")
	for _, name := range []string{"a", "b", "c"} {
		f.must(errors.Join(f.wardens[name].Process.Signal(syscall.SIGTERM), f.wardens[name].Wait()))
		delete(f.wardens, name)
	}
	f.rehost("b", 1)
	f.rehost("c", 2)
	f.must(os.WriteFile(file, nil, 0o600))
	for _, age := range []time.Duration{48 * time.Hour, time.Hour} {
		f.must(os.Chtimes(file, time.Time{}, time.Now().Add(-age)))
		printed, err := f.tryDeploy()
		if (err == nil) != (age == time.Hour) {
			t.Fatalf("with a recovery of %v ago, deploy ended with %v:\n%s", age, err, printed)
		}
	}
}
