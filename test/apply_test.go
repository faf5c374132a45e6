package test

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"errors"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"

	"ledgerline/client"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/daemon/orders"
	"ledgerline/internal/daemon/pki"
	"ledgerline/internal/lab/cell"
	"ledgerline/internal/tools/deploy"
	"ledgerline/meta"
)

// deployCommand returns a `deploy` of the cluster file as it is now, from one copy of the administrator's folder.
func (f *fleet) deployCommand(folder string, flags ...string) *exec.Cmd {
	command := exec.CommandContext(f.Context(), f.path("bin", "ledgerline"), append([]string{"deploy", f.clusterFile(), "--dir", f.path(folder)}, flags...)...)
	command.Stdout, command.Stderr = f.Output(), f.Output()
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	return command
}

func (f *fleet) layout() *cluster.Layout {
	layout, err := deploy.Folder(f.path("deployment")).Layout()
	f.must(err)
	return layout
}

// setUpMachine starts a new machine as soon as `deploy` has written its folder.
func (f *fleet) setUpMachine(name string) {
	f.await("the folder of "+name, func(cell.Status) bool {
		_, err := os.Stat(f.path("deployment", "machines", name, "ledgerline.service"))
		return err == nil
	})
	f.boot(name)
}

func (f *fleet) awaitFoldersSent() {
	f.await("every warden to have the layout", func(cell.Status) bool {
		layout := f.layout()
		return !slices.ContainsFunc(layout.Machines, func(m cluster.Machine) bool {
			given, err := orders.Read(f.path("etc", m.Name))
			return f.wardens[m.Name] != nil && (err != nil || !bytes.Equal(given.Layout.Signature, layout.Signature))
		})
	})
}

// In the end no gateway is where the clients were told at their start.
func TestWatchReplacesTheMachineOfEachGatewayInTurn(t *testing.T) {
	f := prepareFleet(t, "gateways = 2\nstandbys = 1")
	f.copiesFolders = true
	for _, name := range []string{"a", "b", "c"} {
		f.list(name, "")
	}
	f.start()
	// Spares that are listed later leave the cell its three monitors.
	f.list("d", "drain = true")
	f.must(f.deployCommand("deployment", "--apply").Run())
	f.boot("d")
	f.list("d", "")
	f.load()
	watch := f.deployCommand("deployment", "--watch", "--replace-after", "1s")

	for i, gateway := range f.awaitSeatsApart().With("serving") {
		lost := gateway.Machine
		f.lose(lost)
		if i == 0 {
			f.await("an alarm", func(s cell.Status) bool { return hasAlarm(s, "machine "+lost+" is lost") })
			f.must(watch.Start())
		}
		f.await("the cell to be whole without "+lost, func(s cell.Status) bool { return s.Whole() && !slices.Contains(machinesOf(s.Nodes), lost) })
		f.serve()
		// It comes back with its old folder and its disk, and is the next spare.
		f.boot(lost)
		f.awaitFoldersSent()
	}
	f.must(watch.Process.Signal(syscall.SIGTERM))
	f.must(watch.Wait())
	f.serve()
	f.expectNoErrors()
}

func TestDeployReplacesMachinesWhileOneIsOffAndWithNoGateway(t *testing.T) {
	f := prepareFleet(t, "gateways = 2\nstandbys = 0")
	for _, name := range []string{"a", "b", "c"} {
		f.list(name, `roles = ["monitor", "executor"]`)
	}
	f.list("d", `roles = ["gateway"]`)
	f.list("e", `roles = ["gateway"]`)
	f.start()
	f.lose("d")
	f.lose("e")
	delete(f.machines, "d")
	f.list("a", "")
	printed, err := f.tryDeploy()
	// The leader may not have seen the links close yet, and there is no status to wait on.
	for ctx := f.patiently(); strings.Contains(printed, "is not ready") && ctx.Err() == nil; {
		printed, err = f.tryDeploy()
	}
	if err != nil {
		t.Fatalf("%v: %s", err, printed)
	}
	config, err := client.LoadConfig(f.path("deployment", "client.toml"))
	f.must(err)
	f.client, err = client.Dial(f.patiently(), config, client.Options{Patience: patience})
	f.must(err)
	defer f.client.Close()
	f.do(meta.Request{Op: meta.OpStat})
}

// The first run is killed after its first move. Then two copies of the folder, one of them stale, finish the change together.
func TestOneEditReplacesAMachineAndAddsNodes(t *testing.T) {
	f := prepareFleet(t, "gateways = 2\nstandbys = 1")
	f.copiesFolders = true
	for _, name := range []string{"a", "b", "c"} {
		f.list(name, "")
	}
	f.start()
	f.expectWardensRefuseAllButTheAuthority()
	f.load()
	f.must(os.CopyFS(f.path("copy"), os.DirFS(f.path("deployment"))))
	before := f.layout().Cells[0]

	f.settings = "gateways = 3\nstandbys = 2"
	delete(f.machines, "a")
	f.list("d", "")
	killed := f.deployCommand("deployment", "--apply")
	killed.Stdout = nil
	printed, err := killed.StdoutPipe()
	f.must(err)
	f.must(killed.Start())
	f.setUpMachine("d")
	for lines := bufio.NewScanner(printed); lines.Scan() && strings.HasPrefix(lines.Text(), "waiting"); {
	}
	f.must(killed.Process.Kill())
	_ = killed.Wait() // it was killed
	rival := f.deployCommand("copy", "--apply")
	f.must(rival.Start())
	f.must(f.deployCommand("deployment", "--apply").Run())
	f.must(rival.Wait())

	f.awaitFoldersSent()
	f.lose("a")
	status := f.awaitWhole()
	if len(status.Nodes) != len(before.Nodes)+2 || !slices.Equal(machinesOf(status.Nodes), []string{"b", "c", "d"}) {
		t.Errorf("%d nodes are on %v", len(status.Nodes), machinesOf(status.Nodes))
	}
	for _, n := range before.Nodes {
		if moves := f.layout().Cells[0].Node(n.ID).Moves; moves > 1 {
			t.Errorf("%s moved %d times", n.ID, moves)
		}
	}
	f.expectEachGatewayServes()

	f.settings = "gateways = 1\nstandbys = 0"
	f.must(f.deployCommand("deployment", "--apply").Run())
	f.await("a whole cell of seven nodes", func(s cell.Status) bool { return s.Whole() && len(s.Nodes) == 7 })
	f.serve()
	f.expectNoErrors()
}

func (f *fleet) expectEachGatewayServes() {
	c := f.layout().Cells[0]
	for _, address := range c.Gateways() {
		config := *f.config
		config.Cells = []client.CellConfig{{Name: c.Name, Gateways: []string{address}}}
		through, err := client.Dial(f.patiently(), &config, client.Options{Patience: patience})
		f.must(err)
		_, err = through.Do(f.patiently(), &meta.Request{Op: meta.OpStat})
		through.Close()
		f.must(err)
	}
}

func (f *fleet) expectWardensRefuseAllButTheAuthority() {
	given, err := orders.Read(f.path("etc", "a"))
	f.must(err)
	authority, err := pki.ReadAuthority(f.path("deployment", "authority.pem"))
	f.must(err)
	name := given.Layout.Cells[0].Name
	deployer := pki.Node{Cell: name, ID: orders.DeployerKind, Kind: orders.DeployerKind}
	for _, caller := range []struct {
		issuer *pki.Authority
		pki.Node
	}{{authority, deployer}, {given.Deputy, deployer}, {given.Deputy, given.Machine.Identity(name)}} {
		credentials, err := caller.issuer.IssueNode(caller.Node)
		f.must(err)
		config := credentials.NodeConfig(name, func(pki.Node) error { return nil })
		config.ServerName = authority.Trust().Pass()
		conn, err := tls.Dial("tcp", given.Layout.WardenAddress(given.Layout.Machines[1]), config)
		f.must(err)
		_, _ = io.WriteString(conn, "{}") // a refusal shows in the read
		answer, err := io.ReadAll(conn)
		conn.Close()
		if (len(answer) > 0) != (caller.issuer == authority) {
			f.Errorf("a %s of %s got %d bytes (%v)", caller.Kind, caller.issuer.Machine(), len(answer), err)
		}
	}
}

func TestADeploymentOfTheLastReleaseIsUpgradedAndThenAppliedTo(t *testing.T) {
	f := prepareFleet(t, "gateways = 2\nstandbys = 0\nvariants = [\"pebble\", \"bolt\", \"sqlite\"]")
	var err error
	f.from, err = release7()
	if errors.Is(err, errNoHistory) {
		t.Skip(err)
	}
	f.must(err)
	f.copiesFolders = true
	names := []string{"a", "b", "c"}
	for _, name := range names {
		f.list(name, "")
	}
	f.start()
	f.do(meta.Request{Op: meta.OpStat})

	for _, name := range names {
		f.lose(name)
	}
	f.must(os.RemoveAll(f.path("bin")))
	f.from = programs
	f.install()
	for _, name := range names {
		f.boot(name)
	}
	f.list("a", "drain = true")
	f.list("d", "")
	apply := f.deployCommand("deployment", "--apply")
	f.must(apply.Start())
	f.setUpMachine("d")
	f.must(apply.Wait())
	f.lose("a")
	f.awaitSeatsApart()

	f.settings = strings.Replace(f.settings, "gateways = 2", "gateways = 3", 1)
	f.must(f.deployCommand("deployment", "--apply").Run())
	f.expectEachGatewayServes()
}
