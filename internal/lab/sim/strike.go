package sim

import (
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

// harmlessPause is the longest pause that must eject nobody.
const harmlessPause = 300 * time.Millisecond

var strikes = []strike{
	{"kill", (*storm).kill},
	{"kill", (*storm).kill},
	{"outage", (*storm).outage},
	{"pause", (*storm).pause},
	{"short pause", (*storm).shortPause},
	{"machine stall", (*storm).stallMachine},
	{"power cut", (*storm).cutPower},
	{"link reset", (*storm).resetLinks},
	{"isolation", (*storm).isolate},
	{"cut", (*storm).cutPair},
	{"split", (*storm).split},
	{"lag", (*storm).lag},
	{"distance", (*storm).distance},
	{"clock", (*storm).skewClock},
	{"disk trouble", (*storm).troubleDisk},
	{"store stall", (*storm).stallStore},
	{"disk loss", (*storm).loseDisk},
	{"disk loss", (*storm).loseDisk},
	{"forgetful monitor", (*storm).forget},
	{"poisoned resync", (*storm).poison},
	{"lie", (*storm).lie},
	{"lie", (*storm).lie},
	{"lie", (*storm).lie},
	{"garble", (*storm).garbleMessages},
	{"command", (*storm).command},
}

func (s *storm) stop(target *site) {
	if p := target.running; p != nil {
		target.stopped = append(target.stopped, p.instance)
		p.kill(nil)
	}
}

func (s *storm) kill() {
	for range pick(s.world, 1, 1, 1, 2, 3) {
		target := s.victim()
		s.announce(0, "kill %v", target)
		s.stop(target)
	}
}

func (s *storm) outage() { s.keepDown(s.span(), s.victim()) }

func (s *storm) keepDown(span time.Duration, target *site) {
	s.announce(span, "outage of %v", target)
	s.stop(target)
	s.trouble(span, target)
	target.outages++
	s.after(span, func() { target.outages-- })
}

func (s *storm) freeze(span time.Duration, sites ...*site) {
	s.announce(span, "pause %v", sites)
	for _, target := range sites {
		if target.running != nil {
			target.running.pause(span)
		}
	}
}

func (s *storm) pause() {
	target, span := s.victim(), s.span()
	s.trouble(span, target)
	if s.oneIn(3) {
		s.set(fault.Setting{Kind: fault.Hang}, span, target)
	} else {
		s.freeze(span, target)
	}
}

func (s *storm) shortPause() {
	if target := s.victim(); target.awake() {
		s.freeze(harmlessPause, target)
	}
}

// stallMachine excuses executors only if other machines run on.
func (s *storm) stallMachine() {
	m, span := pick(s.world, s.machines...), s.span()
	if len(s.machines) > 1 {
		s.trouble(span, m.nodes...)
	}
	s.freeze(span, m.sites()...)
}

func (s *storm) cutPower() {
	machines := s.machines
	if !s.oneIn(3) {
		machines = []*machine{pick(s.world, machines...)}
	}
	for _, m := range machines {
		span := s.span()
		s.announce(span, "power cut of %v", m.nodes)
		s.switchOff(m, span, false)
		for _, target := range m.sites() {
			target.disk.CutPower(s.random)
		}
	}
}

func (s *storm) resetLinks() {
	target := s.victim()
	s.announce(0, "reset links of %v", target)
	if p := target.running; p != nil {
		for _, e := range p.ends {
			if e != nil && s.oneIn(2) {
				p.after(0, e.close)
			}
		}
	}
}

// cut separates two groups, in one direction or in both.
func (s *storm) cut(span time.Duration, these, those []*site) {
	outward, inward := true, true
	if s.oneIn(2) {
		outward = s.oneIn(2)
		inward = !outward
	}
	s.announce(span, "cut %v from %v (outward %v, inward %v)", these, those, outward, inward)
	sever := func(from, to *site) {
		path := s.network.path(from, to)
		path.cuts++
		s.after(span, func() { path.cuts-- })
	}
	for _, this := range these {
		for _, that := range those {
			if outward {
				sever(this, that)
			}
			if inward {
				sever(that, this)
			}
		}
	}
}

// isolate cuts one node from all others, or from all of one kind. A monitor's or
// a gateway's isolation is its own trouble, and excuses no executor.
func (s *storm) isolate() {
	target, span := s.victim(), s.span()
	s.trouble(span, target)
	s.cut(span, []*site{target}, pick(s.world, s.sites, s.sites, s.sitesOf(node.Monitor), s.sitesOf(node.Executor), s.sitesOf(node.Gateway)))
	if target.Kind == node.Gateway {
		s.excuseShutOut(target, s.now+min(span, silenceLimit))
	}
}

// excuseShutOut is for a gateway that hears executors and cannot answer them. Their old links work until they notice
// its silence, but no new one can be made. So one that has lost its link is cut off alone, as by cutPair.
func (s *storm) excuseShutOut(gateway *site, until time.Duration) {
	var heard, shutOut []*site
	for _, e := range s.sitesOf(node.Executor) {
		if gateway.running == nil || s.network.path(gateway, e).cuts == 0 || s.network.path(e, gateway).cuts > 0 {
			continue
		}
		link := gateway.running.ends[e.index]
		if link != nil && !link.closed && !link.far.closed && !link.far.owner.dead {
			heard = append(heard, e)
		} else {
			shutOut = append(shutOut, e)
		}
	}
	if len(heard) >= 2 {
		s.trouble(0, shutOut...)
	}
	if s.now+redialEvery < until {
		s.after(redialEvery, func() { s.excuseShutOut(gateway, until) })
	}
}

func (s *storm) cutPair() {
	this, that, span := s.victim(), s.victim(), s.span()
	// A gateway's cut is a fault to no other node but the executor at the link's far end.
	if this.Kind != node.Gateway && that.Kind != node.Gateway || span > harmlessPause {
		s.trouble(span, this, that)
	}
	s.cut(span, []*site{this}, []*site{that})
}

// split parts one machine from the rest, or else all the nodes at random.
func (s *storm) split() {
	m, span, byMachine := pick(s.world, s.machines...), s.span(), len(s.machines) > 1 && s.oneIn(2)
	var these, those []*site
	for _, target := range s.sites {
		if byMachine && target.machine == m || !byMachine && s.oneIn(2) {
			these = append(these, target)
		} else {
			those = append(those, target)
		}
	}
	if s.trouble(span, these...); !byMachine {
		s.trouble(span, those...)
	}
	s.cut(span, these, those)
}

// lag delays all that one node sends.
func (s *storm) lag() {
	target, span, lag := s.victim(), s.span(), s.between(5*time.Millisecond, pick(s.world, 50*time.Millisecond, time.Second))
	s.announce(span, "lag of %v from %v", lag, target)
	s.trouble(span+lag, target)
	for _, to := range s.sites {
		path := s.network.path(target, to)
		path.lag += lag
		s.after(span, func() { path.lag -= lag })
	}
}

func (s *storm) distance() { s.separate(s.span(), s.between(5*time.Millisecond, 250*time.Millisecond)) }

// separate delays all that the monitors send to each other.
func (s *storm) separate(span, delay time.Duration) {
	s.announce(span, "%v between the monitors", delay)
	for _, from := range s.sitesOf(node.Monitor) {
		for _, to := range s.sitesOf(node.Monitor) {
			path := s.network.path(from, to)
			path.lag += delay
			s.after(span, func() { path.lag -= delay })
		}
	}
}

func (s *storm) skewClock() {
	span := s.span()
	s.trouble(span, s.badClock)
	s.set(pick(s.world,
		fault.Setting{Kind: fault.ClockStep, Span: pick(s.world, time.Second, time.Hour) * pick[time.Duration](s.world, -1, 1)},
		fault.Setting{Kind: fault.ClockRate, Rate: pick(s.world, 0, 0.5, 1.1, 2, 50)},
	), span, s.badClock)
}

func (s *storm) troubleDisk() {
	target, span := s.victim(), s.span()
	slow := fault.Setting{Kind: fault.SlowSyncs, Span: min(s.between(0, pick(s.world, 100*time.Millisecond, 3*time.Second)), span)}
	s.trouble(span+slow.Span, target)
	s.set(pick(s.world, slow, slow, fault.Setting{Kind: fault.HungDisk}, fault.Setting{Kind: fault.FailSyncs}, fault.Setting{Kind: fault.FullDisk}), span, target)
}

func (s *storm) stallStore() {
	target, span := s.seated(), s.span()
	s.announce(span, "store stall on %v", target)
	s.trouble(span, target)
	target.storeStallsUntil = s.now + span
}

// loseDisk wipes a disk, corrupts it, or puts back what it held when last struck.
func (s *storm) loseDisk() { s.harmDisk(pick(s.world, s.badDisks...)) }

// forget is the worst time for a monitor to lose its disk: as many peers as can be
// spared have fallen behind, and one that holds the latest rounds then goes away.
func (s *storm) forget() {
	forgetful, span := s.badDisks[0], s.span()
	peers := slices.DeleteFunc(s.sitesOf(node.Monitor), func(m *site) bool { return m == forgetful })
	i := s.random.IntN(len(peers))
	peers = slices.Concat(peers[i:], peers[:i])
	absent := peers[len(peers)-1]
	s.cut(span, peers[:len(peers)/2], s.sitesOf(node.Monitor))
	if executors := s.sitesOf(node.Executor); s.oneIn(3) { // and no journal has them yet
		slow := fault.Setting{Kind: fault.SlowSyncs, Span: s.span()}
		s.trouble(span+slow.Span, executors...)
		s.set(slow, span, executors...)
	}
	s.after(span, func() {
		s.harmDisk(forgetful)
		if s.oneIn(2) {
			s.keepDown(s.span(), absent)
		} else {
			s.cut(s.span(), []*site{absent}, s.sitesOf(node.Monitor))
		}
	})
}

func (s *storm) harmDisk(target *site) {
	backup := s.backups[target]
	s.backups[target] = target.disk.Backup()
	target.diskHarmed = true
	s.trouble(0, target)
	switch {
	case !s.wipesOnly && s.oneIn(3):
		name := target.disk.Corrupt(s.random)
		s.announce(0, "corruption of %q on %v", name, target)
		if target.running != nil && strings.HasPrefix(name, journalDir+"/") {
			target.running.journalRotted = true
		}
		if s.oneIn(2) {
			s.stop(target)
		}
	case !s.wipesOnly && backup != nil && !s.oneIn(3):
		s.announce(0, "rollback of %v", target)
		s.stop(target)
		target.disk = backup
	default:
		s.announce(0, "wipe of %v", target)
		s.stop(target)
		target.disk = newDisk()
	}
}

// conspirators are all the copies of the lying variant, or one of them.
func (s *storm) conspirators() []*site {
	sites := s.liars
	if s.oneIn(3) {
		sites = []*site{pick(s.world, sites...)}
	}
	for _, liar := range sites {
		liar.lied = true
	}
	return sites
}

func (s *storm) lie() { s.tell(s.span(), s.conspirators()) }

func (s *storm) tell(span time.Duration, liars []*site) {
	setting := fault.Setting{Seed: s.random.Uint64(), Path: "/f0", Forged: s.oneIn(2)}
	setting.Kind = pick(s.world,
		fault.LieWrites, fault.LieReads, fault.LieChanges, fault.CorruptState, fault.CrashOnRequest,
		fault.SilentTimers, fault.EarlyTimers, fault.OwnLeaseTimers, fault.OwnSessionTimers, fault.OwnPurges, fault.OwnEntropy,
		fault.WithholdReports, fault.FloodReports, fault.WithholdDigests, fault.WithholdReplies,
		fault.CorruptCheckpoints, fault.CorruptRanges, fault.Dawdle,
	)
	switch setting.Kind {
	case fault.Dawdle:
		setting.Span = s.between(0, 3*time.Second)
	case fault.FloodReports:
		span = min(span, 300*time.Millisecond) // a flood costs more real time than all the rest
	}
	s.set(setting, span, liars...)
}

// poison has an executor rebuilt while liars serve it false records.
func (s *storm) poison() {
	kind := pick(s.world, fault.CorruptRanges, fault.CorruptCheckpoints, fault.CorruptState)
	s.set(fault.Setting{Kind: kind, Seed: s.random.Uint64(), Forged: !s.oneIn(4)}, s.span(), s.conspirators()...)
	s.harmDisk(pick(s.world, s.badDisks[1:]...))
}

func (s *storm) garbleMessages() { s.garbleFor(s.span(), s.conspirators()) }

func (s *storm) garbleFor(span time.Duration, sites []*site) {
	s.announce(span, "garbling by %v", sites)
	for _, liar := range sites {
		liar.garbling++
		s.after(span, func() { liar.garbling-- })
	}
}

func (s *storm) command() {
	target, gateway := s.seated(), pick(s.world, s.sitesOf(node.Gateway)...).running
	kind := pick(s.world, wire.Command_EJECT, wire.Command_REBUILD, wire.Command_ROTATE, wire.Command_CLEAR_QUARANTINE)
	s.announce(0, "command %v %v", kind, target)
	if target.ordered = true; gateway != nil {
		gateway.after(0, func() { gateway.voter.Command(&wire.Command{Kind: kind, Executor: target.ID}, func(error) {}) })
	}
}
