package sim

import (
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/daemon/cluster"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/simdisk"
	"ledgerline/internal/tools/planner"
)

// deployedMachines is how many machines RunMachines has. Each holds a monitor,
// a gateway and three executors.
const deployedMachines = 3

// machineStrikes befall all the nodes of a machine at once.
var machineStrikes = []strike{
	{"machine killed", (*storm).killMachine},
	{"machine's nodes killed", (*storm).killNodes},
	{"machine stall", (*storm).stallMachine},
	{"power cut", (*storm).cutPower},
	{"machine cut off", (*storm).cutOffMachine},
	{"machine's clock", (*storm).skewMachineClock},
	{"machine's disk lost", (*storm).loseMachineDisk},
	{"machine's disk rolled back", (*storm).rollBackMachine},
	{"betrayal", (*storm).betray},
}

// liarStrikes are those of a variant that is compromised in every copy.
var liarStrikes = []strike{
	{"lie in every copy", func(s *storm) { s.tell(s.span(), s.everyLiar()) }},
	{"sabotage", func(s *storm) { s.sabotage(s.span()) }},
	{"false status", func(s *storm) { s.misstate(s.span()) }},
}

// deploy returns the machine on which "ledgerline deploy" places each executor, by its index.
func (w *world) deploy(variants int) func(executor int) *machine {
	plan := planner.DefaultPlan()
	plan.Variants = plan.Variants[:variants]
	byName := map[string]*machine{}
	for i, m := range w.machines {
		name := fmt.Sprint("machine-", i)
		plan.Hosts = append(plan.Hosts, planner.Host{Address: name, Name: name, Cores: 1})
		byName[name] = m
	}
	layout, _, err := plan.Place(nil)
	if err != nil {
		panic(err)
	}
	executors := slices.DeleteFunc(layout.Cells[0].Nodes, func(n cluster.Node) bool { return n.Kind != node.Executor })
	return func(i int) *machine { return byName[executors[i].Machine] }
}

// aimAtMachines names the one machine whose disk may be lost, and the one whose
// clock may be wrong. The faults of single disks and clocks then fall on those too.
func (s *storm) aimAtMachines() {
	s.badDiskMachine = pick(s.world, s.machines...)
	s.badClockMachine = pick(s.world, s.machines...)
	s.badDisks = append(s.badDiskMachine.nodesOf(node.Monitor), s.badDiskMachine.nodesOf(node.Executor)...)
	s.badClock = pick(s.world, s.badClockMachine.nodes...)
	s.kinds = s.kinds[:min(len(s.kinds), s.random.IntN(3))]
	for range 1 + s.random.IntN(4) {
		s.kinds = append(s.kinds, pick(s.world, machineStrikes...))
	}
	for range 1 + s.random.IntN(2) {
		s.kinds = append(s.kinds, pick(s.world, liarStrikes...))
	}
}

func (m *machine) nodesOf(kind node.Kind) []*site {
	return slices.DeleteFunc(slices.Clone(m.nodes), func(s *site) bool { return s.Kind != kind })
}

func (m *machine) sites() []*site { return append(slices.Clone(m.nodes), m.warden) }

// anyMachine favours the leader's.
func (s *storm) anyMachine() *machine {
	return pick(s.world, s.leader().machine, pick(s.world, s.machines...))
}

// switchOff ends a machine's processes, and boots it again after a span. Its
// connections close only if its kernel lives on to close them.
func (s *storm) switchOff(m *machine, span time.Duration, kernelLives bool) {
	s.trouble(span, m.nodes...)
	for _, target := range m.sites() {
		p := target.running
		if p == nil {
			continue
		}
		p.halt()
		if kernelLives {
			p.hangUp()
		}
	}
	s.after(span, func() { s.boot(m) })
}

func (s *storm) killMachine() {
	m := s.anyMachine()
	span := s.span()
	s.announce(span, "kill of %v and their warden", m.nodes)
	s.switchOff(m, span, true)
}

func (s *storm) killNodes() {
	span := pick(s.world, 0, s.span())
	for _, target := range s.anyMachine().nodes {
		s.keepDown(span, target)
	}
}

func (s *storm) cutOffMachine() { s.cutOff(s.anyMachine(), s.span()) }

func (s *storm) cutOff(m *machine, span time.Duration) {
	others := slices.DeleteFunc(slices.Clone(s.sites), func(other *site) bool { return other.machine == m })
	s.trouble(span, m.nodes...)
	s.cut(span, m.sites(), others)
}

// skewMachineClock has the liar, half the time, say that its clocks agree with the wrong one.
func (s *storm) skewMachineClock() {
	const year = 365 * 24 * time.Hour
	m := s.badClockMachine
	span := s.span()
	step := pick(s.world, time.Second, time.Hour, year) * pick[time.Duration](s.world, -1, 1)
	setting := pick(s.world,
		fault.Setting{Kind: fault.ClockStep, Span: step},
		fault.Setting{Kind: fault.ClockStep, Span: step},
		fault.Setting{Kind: fault.ClockRate, Rate: pick(s.world, 0, 0.5, 1.1, 2, 50)},
	)
	s.trouble(span, m.nodes...)
	s.set(setting, span, m.nodes...)
	m.clockStep += setting.Span
	s.after(span, func() { m.clockStep -= setting.Span })
	if s.oneIn(2) {
		s.set(setting, span, s.everyLiar()...)
	}
}

// folder is all that a machine's disk holds of one node.
type folder struct {
	disk  *simdisk.Disk
	aside *oldDisk
	// peer has the key and its incarnation, and instance is the last number that the warden gave out.
	peer     *node.Peer
	instance uint64
}

// image is a machine's disk. A new one is nil.
type image map[*site]folder

func (m *machine) image() image {
	copied := image{}
	for _, s := range m.sites() {
		copied[s] = folder{disk: s.disk.Backup(), aside: s.aside, peer: s.Peer, instance: s.instance}
	}
	return copied
}

// replaceDisk switches the machine with the bad disk off, and boots it from another.
func (s *storm) replaceDisk(span time.Duration, with image) {
	m := s.badDiskMachine
	s.switchOff(m, span, s.oneIn(2))
	for _, target := range m.sites() {
		target.diskHarmed = true
		target.refilling = true
		if with == nil {
			target.disk = newDisk()
			target.aside = nil
			target.instance = 0
			target.rekey(1)
			continue
		}
		target.disk = with[target].disk.Backup()
		target.aside = with[target].aside
		target.instance = with[target].instance
		target.Peer = with[target].peer
	}
}

func (s *storm) loseMachineDisk() {
	span := pick(s.world, 0, s.span())
	s.announce(span, "loss of the disk of %v", s.badDiskMachine.nodes)
	s.replaceDisk(span, nil)
}

// rollBackMachine copies the disk now, and a while later returns to that copy or to any earlier one.
func (s *storm) rollBackMachine() {
	s.images = append(s.images, s.badDiskMachine.image())
	s.after(s.span(), func() {
		span := pick(s.world, 0, s.span())
		s.announce(span, "rollback of the disk of %v", s.badDiskMachine.nodes)
		s.replaceDisk(span, pick(s.world, s.images...))
	})
}

// betray is the worst time for a machine to forget. A second machine has been cut
// off and lacks the latest rounds, the third one's monitor then goes away, and the
// liar destroys or denies what it holds of them.
func (s *storm) betray() {
	peers := slices.DeleteFunc(slices.Clone(s.machines), func(m *machine) bool { return m == s.badDiskMachine })
	i := s.random.IntN(len(peers))
	stale := peers[i]
	absent := peers[1-i]
	with := pick(s.world, nil, s.badDiskMachine.image(), s.badDiskMachine.image())
	lag := s.span()
	s.cutOff(stale, lag)
	s.after(lag, func() {
		span := s.span()
		s.announce(0, "loss or rollback of the disk of %v", s.badDiskMachine.nodes)
		s.replaceDisk(0, with)
		s.keepDown(span, absent.nodesOf(node.Monitor)[0])
		s.sabotage(span)
		if s.oneIn(2) {
			s.misstate(span)
		}
	})
}

func (s *storm) everyLiar() []*site {
	for _, liar := range s.liars {
		liar.lied = true
	}
	return s.liars
}

func (s *storm) sabotage(span time.Duration) {
	s.set(fault.Setting{Kind: pick(s.world, fault.DeleteJournal, fault.DeleteStore)}, span, s.everyLiar()...)
}

func (s *storm) misstate(span time.Duration) {
	s.set(fault.Setting{Kind: pick(s.world, fault.ClaimLess, fault.ClaimMore)}, span, s.everyLiar()...)
}

// loseMachine takes a whole machine away until the siege ends.
func (s *storm) loseMachine() {
	m := s.anyMachine()
	span := s.ends - s.now
	switch s.random.IntN(3) {
	case 0:
		s.announce(span, "%v are switched off", m.nodes)
		s.switchOff(m, span, s.oneIn(2))
	case 1:
		s.trouble(span, m.nodes...)
		s.freeze(span, m.sites()...)
	default:
		s.cutOff(m, span)
	}
}
