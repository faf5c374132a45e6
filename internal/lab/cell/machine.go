package cell

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/fault"
	"ledgerline/internal/fault/control"
	"ledgerline/internal/tools/deploy"
)

// machine is one warden with its nodes and its folder. They share a disk, a
// clock, a power supply and a cable.
//
// Its warden runs exactly while outages is 0. Cell.hardware guards outages, and
// is held whenever warden is replaced; Cell.mu guards warden.
type machine struct {
	name string
	// dir is the warden's folder: the machine's disk.
	dir string
	// args make "ledgerline" the machine's warden.
	args []string
	// volume is nil if dir has no file system of its own.
	volume *volume

	warden *launcher
	// outages counts the faults that keep it switched off.
	outages int
}

// logsName is the folder of logs, both in a warden's folder and in Options.Dir.
const logsName = "logs"

// Logs returns the folder with all the logs of the cell that was started in dir:
// those of each machine, what each warden printed, and faults.log, which lists
// the faults that were planned and done. No fault touches that folder.
func Logs(dir string) string { return filepath.Join(dir, logsName) }

// Machines lists the names of the cell's machines.
func (c *Cell) Machines() (names []string) {
	for _, m := range c.machines {
		names = append(names, m.name)
	}
	return names
}

// Folder returns the folder of a machine's warden, with its keys and its nodes' data.
func (c *Cell) Folder(machine string) string { return c.machine(machine).dir }

// Deployment returns the folder that "deploy" wrote, or else that of "up".
func (c *Cell) Deployment() string { return filepath.Dir(c.config) }

// ClusterFile returns the path of the file that a deployment was made from.
func (c *Cell) ClusterFile() string { return filepath.Join(c.options.Dir, "cluster.toml") }

// machine returns nil for an unknown name.
func (c *Cell) machine(name string) *machine {
	i := slices.IndexFunc(c.machines, func(m *machine) bool { return m.name == name })
	if i < 0 {
		return nil
	}
	return c.machines[i]
}

// layOut makes the machines, all switched off.
func (c *Cell) layOut() error {
	if c.options.Part != "" {
		err := c.addDeployed(c.options.Part)
		if err != nil || c.options.Backup == "" {
			return err
		}
		return c.seedMachines()
	}
	if c.options.Machines == 0 {
		return c.addLocal()
	}
	// Every deployment uses the same ports, so each takes loopback addresses of its own.
	network := fmt.Sprintf("127.%d.%d", 1+rand.N(250), rand.N(250))
	plan := c.options.Settings + "\n"
	for i := range c.options.Machines {
		name := string(rune('a' + i))
		plan += fmt.Sprintf("[[machines]]\nname = %q\nhost = \"%s.%d\"\ncores = 8\n", name, network, i+1)
		err := c.addDeployed(name)
		if err != nil {
			return err
		}
	}
	err := os.WriteFile(c.ClusterFile(), []byte(plan), 0o600)
	if err != nil {
		return err
	}
	if c.options.Backup != "" {
		return c.importBackup()
	}
	return run(c.ledgerline(), "deploy", c.ClusterFile(), "--dir", c.Deployment())
}

func (c *Cell) importBackup() error {
	err := run(c.ledgerline(), "import", c.options.Backup, "--cluster", c.ClusterFile(), "--dir", c.Deployment())
	if err != nil {
		return err
	}
	return c.seedMachines()
}

func (c *Cell) seedMachines() error {
	for _, m := range c.machines {
		err := run(c.ledgerline(), "import", c.options.Backup, "--machine", deploy.Folder(c.Deployment()).Machine(m.name), "--data", m.dir)
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *Cell) addLocal() error {
	if c.options.Backup != "" {
		err := run(c.ledgerline(), append([]string{"import", c.options.Backup, "--dir", c.Deployment()}, c.options.Args...)...)
		if err != nil {
			return err
		}
	}
	args := []string{"up", "--dir", c.Deployment()}
	return c.addMachine(&machine{name: "local", dir: c.Deployment(), args: args})
}

func (c *Cell) addDeployed(name string) error {
	dir := filepath.Join(c.options.Dir, "disks", name)
	args := []string{"warden", "--machine", deploy.Folder(c.Deployment()).Machine(name), "--data", dir}
	return c.addMachine(&machine{name: name, dir: dir, args: args})
}

// deployed reports whether "deploy" laid the cell out, and not "up".
func (c *Cell) deployed() bool { return c.options.Machines > 0 || c.options.Part != "" }

// elsewhere reports whether another lab runs a machine.
func (c *Cell) elsewhere(machine string) bool {
	return c.options.Part != "" && machine != c.options.Part
}

func (c *Cell) addMachine(m *machine) error {
	c.machines = append(c.machines, m)
	err := c.divertLogs(m)
	if err != nil || !c.options.Volumes {
		return err
	}
	m.volume, err = c.addVolume(m.dir)
	return err
}

// divertLogs has a machine write its logs outside its disk, so that they tell
// what happened before the disk was lost.
func (c *Cell) divertLogs(m *machine) error {
	inside := filepath.Join(m.dir, logsName)
	outside := filepath.Join(Logs(c.options.Dir), m.name)
	return errors.Join(os.MkdirAll(m.dir, 0o755), os.MkdirAll(outside, 0o755), os.RemoveAll(inside), os.Symlink(outside, inside))
}

func (c *Cell) layout() (*cluster.Layout, error) {
	if !c.deployed() {
		return cluster.Read(filepath.Join(c.Deployment(), deploy.LocalLayoutName))
	}
	return deploy.Folder(c.Deployment()).Layout()
}

// machinesOf returns those that a fault strikes as a whole.
func (c *Cell) machinesOf(f Fault) []*machine {
	if f.Target == EveryMachine {
		return c.machines
	}
	return []*machine{c.machine(f.Machine)}
}

// residents returns the first cell's nodes on the machines that a fault strikes
// as a whole. It goes by the layout, since a cell without a leader has no status.
// For a Slow it has those of the other cells too, named as their ejections are.
func (c *Cell) residents(f Fault) (nodes []Node, err error) {
	if f.Target != EveryMachine && c.machine(f.Machine) == nil && !c.elsewhere(f.Machine) {
		return nil, fmt.Errorf("there is no machine %q", f.Machine)
	}
	layout, err := c.layout()
	if err != nil {
		return nil, err
	}
	add := func(prefix string, of cluster.Cell) {
		for _, n := range of.Nodes {
			if f.Target == EveryMachine || n.Machine == f.Machine {
				nodes = append(nodes, Node{ID: prefix + n.ID, Kind: string(n.Kind), Variant: n.Variant, Machine: n.Machine})
			}
		}
	}
	add("", layout.Cells[0])
	if f.Kind == Slow {
		for _, other := range layout.Cells[1:] {
			add(other.Name+"/", other)
		}
	}
	return nodes, nil
}

// strikeMachines begins a fault of whole machines.
func (c *Cell) strikeMachines(in *Incident) error {
	switch in.Kind {
	case Kill, PowerLoss, WipeDisk:
		return c.switchOff(in)
	case KillNodes:
		return c.killNodes(in)
	case Pause:
		c.tookEffect(in)
		c.freeze(c.machinesOf(in.Fault))
		return nil
	case RollBack:
		return c.snapshotMachines(in)
	case Partition:
		return c.unplug(in)
	case Starve:
		c.tookEffect(in)
		return c.starve(c.machinesOf(in.Fault), true)
	case Slow:
		c.slowDown(in)
		return nil
	case WrongPrograms:
		c.tookEffect(in)
		return nil
	case Scribble, Lie:
		return errors.New("that is no fault of a machine")
	}
	return c.order(in, in.Kind)
}

// healMachines ends it.
func (c *Cell) healMachines(in *Incident) error {
	switch in.Kind {
	case Kill, PowerLoss, WipeDisk:
		return c.switchOn(in)
	case Pause:
		for _, m := range c.machinesOf(in.Fault) {
			signal(syscall.SIGCONT, c.wardenOf(m).family()...)
		}
	case Starve:
		return c.starve(c.machinesOf(in.Fault), false)
	case RollBack:
		return errors.Join(c.switchOff(in), c.switchOn(in))
	}
	return nil
}

func (c *Cell) wardenOf(m *machine) *launcher {
	c.mu.Lock()
	defer c.mu.Unlock()
	return m.warden
}

// freeze stops all the processes of some machines, and returns them.
func (c *Cell) freeze(machines []*machine) (pids []int) {
	for _, m := range machines {
		pids = append(pids, c.wardenOf(m).freeze()...)
	}
	return pids
}

// switchOff ends every process of a fault's machines, and does to their disks what the fault says.
func (c *Cell) switchOff(in *Incident) (err error) {
	c.hardware.Lock()
	defer c.hardware.Unlock()
	machines := c.machinesOf(in.Fault)
	c.tookEffect(in)
	c.freeze(machines)
	if in.Kind == PowerLoss {
		err = cutPower(c.volumesOf(machines)...)
	}
	for _, m := range machines {
		c.wardenOf(m).kill()
		m.outages++
		switch in.Kind {
		case WipeDisk:
			err = errors.Join(err, c.replaceDisk(m, ""))
		case RollBack:
			c.say("%s returns to its old disk", m.name)
			err = errors.Join(err, c.replaceDisk(m, c.copyOf(in)+m.name))
		}
	}
	return err
}

// volumesOf returns all the volumes of some machines. The one machine of "up"
// has one for each node too.
func (c *Cell) volumesOf(machines []*machine) (volumes []*volume) {
	if len(machines) == len(c.machines) {
		return c.volumes
	}
	for _, m := range machines {
		volumes = append(volumes, m.volume)
	}
	return volumes
}

// replaceDisk empties a machine's folder, keys and all, and moves a copy into it if one is named.
func (c *Cell) replaceDisk(m *machine, copied string) error {
	err := empty(m.dir)
	if copied != "" {
		err = errors.Join(err, run("cp", "-a", copied+"/.", m.dir), os.RemoveAll(copied))
	}
	err = errors.Join(err, c.divertLogs(m))
	if m.volume != nil {
		err = errors.Join(err, m.volume.sync())
	}
	return err
}

func (c *Cell) switchOn(in *Incident) (err error) {
	c.hardware.Lock()
	defer c.hardware.Unlock()
	for _, m := range c.machinesOf(in.Fault) {
		m.outages--
		if m.outages == 0 {
			c.say("%s boots", m.name)
			err = errors.Join(err, c.boot(m))
		}
	}
	return err
}

// snapshotMachines freezes the machines for the copy, which is then one that a crash could have left.
func (c *Cell) snapshotMachines(in *Incident) (err error) {
	c.hardware.Lock()
	defer c.hardware.Unlock()
	machines := c.machinesOf(in.Fault)
	pids := c.freeze(machines)
	defer signal(syscall.SIGCONT, pids...)
	for _, pid := range pids {
		halt(pid, true)
	}
	for _, m := range machines {
		err = errors.Join(err, run("cp", "-a", m.dir+"/.", c.copyOf(in)+m.name))
	}
	return err
}

// killNodes leaves the wardens running.
func (c *Cell) killNodes(in *Incident) error {
	if in.For > 0 {
		err := c.order(in, control.StayDown)
		if err != nil {
			return err
		}
	}
	c.tookEffect(in)
	for _, m := range c.machinesOf(in.Fault) {
		family := c.wardenOf(m).family()
		if len(family) > 0 {
			signal(syscall.SIGKILL, family[1:]...)
		}
	}
	return nil
}

// unplug cuts a machine from all the others. A warden obeys no orders, but it
// talks only to monitors, which do. Clients still reach the machine's gateway.
func (c *Cell) unplug(in *Incident) error {
	layout, err := c.layout()
	if err != nil {
		return err
	}
	sides := map[bool][]string{} // by whether they are on the machine
	for _, m := range layout.Machines {
		sides[m.Name == in.Machine] = append(sides[m.Name == in.Machine], m.Warden)
	}
	for _, n := range layout.Cells[0].Nodes {
		sides[n.Machine == in.Machine] = append(sides[n.Machine == in.Machine], n.ID)
	}
	if len(sides) < 2 {
		return errors.New("there is no other machine")
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, n := range layout.Cells[0].Nodes {
		for _, kind := range []fault.Kind{fault.Mute, fault.Deaf} {
			setting := fault.Setting{ID: in.ID, Kind: kind, Peers: sides[n.Machine != in.Machine]}
			c.orders = append(c.orders, control.Order{Setting: setting, Node: n.ID})
		}
	}
	return c.board.Post(c.orders)
}

// readyLimit is the point at which a slow restart has become none.
const readyLimit = 2 * time.Minute

// interrupt waits out a fault of every machine, and then for the cell to be ready again.
func (c *Cell) interrupt(ctx context.Context, in *Incident) error {
	sleep(ctx, in.For)
	err := c.Heal(in.ID)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, readyLimit)
	defer cancel()
	err = c.awaitReady(ctx)
	c.mu.Lock()
	defer c.mu.Unlock()
	in.Ended = time.Now()
	return err
}
