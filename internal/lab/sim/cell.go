package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/layout"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/simdisk"
)

const (
	usualMonitors = 3
	gatewayCount  = 2
	executorCount = 9
)

// pace is how long things usually take in one run.
type pace struct{ message, job, sync time.Duration }

// machine is the nodes that share a warden, a power supply and a stall.
type machine struct {
	warden *site
	nodes  []*site
	// clockStep is how far ahead of the true time its warden reads the time of day.
	clockStep time.Duration
	uplink    uplink
}

// site is a node's place in the cell, which outlasts its instances.
type site struct {
	*node.Peer
	index    int
	machine  *machine
	disk     *simdisk.Disk
	instance uint64
	// keys counts those that it has been given.
	keys    int
	running *process
	// successor is the next generation of a monitor that moves. It has the same ID.
	successor *site
	// faults hold for every instance, until the storm lifts them.
	faults []fault.Setting
	// hiccupEnds is when its disk's last unusually long operation does.
	hiccupEnds time.Duration
	// reports are those that a warden has from the monitors.
	reports disposal.Reports
	// view is the last that a warden has had, at viewAt.
	view   *wire.View
	viewAt time.Duration
	// choice is a warden's, or nil if it has no layouts.
	choice *layout.Choice
	stores
	ward
	plight
	drag
}

// build lays out a cell of the seed's choosing, and boots its machines.
func (w *world) build() {
	w.pace = pace{
		message: pick(w, 100*time.Microsecond, 500*time.Microsecond, 3*time.Millisecond),
		job:     pick(w, 100*time.Microsecond, time.Millisecond),
		sync:    pick(w, 300*time.Microsecond, 2*time.Millisecond, 6*time.Millisecond),
	}
	w.cell = node.Cell{
		Name: "simulated", RatedLoad: cmp.Or(w.rated, 10_000), RangeBytes: pick(w, 600, 3000, 60_000),
		RotateEvery: pick(w, 0, 0, 4*time.Second, 10*time.Second),
	}
	machines := pick(w, 1, 3, 3)
	gateways := gatewayCount
	if w.monitors > usualMonitors {
		machines = w.monitors
	}
	if w.deployed {
		machines = deployedMachines
		gateways = deployedMachines
	}
	if w.apart {
		gateways = deployedMachines
		machines = w.monitors + gateways + executorCount
	}
	for i := range machines {
		m := new(machine)
		w.machines = append(w.machines, m)
		m.warden = w.addSite(node.Warden, i, "", m)
	}
	place := func(i int) *machine { return w.machines[i%len(w.machines)] }
	if w.apart {
		place = func(int) *machine { return w.machines[len(w.sites)-machines] }
	}
	w.cell.MonitorMachines = map[string]string{}
	for i := range w.monitors {
		s := w.addSite(node.Monitor, i, "", place(i))
		w.cell.Monitors = append(w.cell.Monitors, s.ID)
		w.cell.MonitorMachines[s.ID] = s.machine.warden.ID
	}
	for i := range gateways {
		w.cell.Gateways = append(w.cell.Gateways, w.addSite(node.Gateway, i, "", place(i)).ID)
	}
	variants := []string{"A", "B", "C", "D"}[:cmp.Or(w.variants, wire.SeatCount+w.random.IntN(2))]
	placeExecutor := func(i int) *machine { return place(i + i/len(variants)) }
	if w.deployed {
		placeExecutor = w.deploy(len(variants))
	}
	for i := range executorCount {
		s := w.addSite(node.Executor, i, variants[i%len(variants)], placeExecutor(i))
		s.cramped = (w.seed+uint64(i))%crampedOdds == 0
		w.cell.Executors = append(w.cell.Executors, node.Member{ID: s.ID, Variant: s.Variant, Machine: s.machine.warden.ID})
	}
	w.note("", "%d machines, executors %v, rotation every %v, ranges of %d bytes, pace %v %v %v", len(w.machines),
		w.cell.Executors, w.cell.RotateEvery, w.cell.RangeBytes, w.pace.message, w.pace.job, w.pace.sync)
	if w.moves {
		w.addSuccessor(w.byID[pick(w, w.cell.Monitors...)])
	}
	if w.movesTwo {
		w.addSuccessor(w.byID[w.cell.Monitors[0]])
		w.addSuccessor(w.byID[w.cell.Monitors[1]])
	}
	if w.hasRivals {
		w.addSuccessor(w.byID[w.cell.Monitors[0]])
		w.addSuccessor(w.byID[w.cell.Monitors[0]])
	}
	w.startNetwork()
	for _, m := range w.machines {
		w.boot(m)
	}
}

func (w *world) addSite(kind node.Kind, i int, variant string, m *machine) *site {
	s := &site{
		Peer:  &node.Peer{ID: fmt.Sprintf("%c%d", kind[0], i+1), Kind: kind, Variant: variant},
		index: len(w.sites), machine: m, disk: newDisk(),
	}
	if w.hasCosts() {
		s.disk = simdisk.New(loadedSegmentBytes)
	}
	s.rekey(1)
	w.sites, w.byID[s.ID] = append(w.sites, s), s
	if kind != node.Warden {
		m.nodes = append(m.nodes, s)
	}
	return s
}

// addSuccessor readies a monitor's next copy, which stays down until its outage is ended. It gets a
// machine of its own, since the storm excuses only the side of a split that it takes for the minority.
func (w *world) addSuccessor(old *site) {
	m := new(machine)
	m.warden = w.addSite(node.Warden, len(w.machines), "", m)
	w.machines = append(w.machines, m)
	s := w.addSite(node.Monitor, slices.Index(w.cell.Monitors, old.ID), "", m)
	if !w.replaces {
		s.rekey(incarnation.Generation + 1)
	}
	s.outages++
	old.successor = s
	w.byID[old.ID] = old
}

// segmentBytes is small, so that every run reuses its logs' files many times.
const segmentBytes = 8 << 10

// loadedSegmentBytes is for a run with costs, whose slow disks would otherwise do little but change files.
const loadedSegmentBytes = 1 << 20

func newDisk() *simdisk.Disk { return simdisk.New(segmentBytes) }

func (w *world) sitesOf(kind node.Kind) []*site {
	return slices.DeleteFunc(slices.Clone(w.sites), func(s *site) bool { return s.Kind != kind })
}

// rekey makes a new key, even for an incarnation that had one on a disk that was lost.
func (s *site) rekey(incarnation uint64) {
	s.keys++
	s.Peer = &node.Peer{
		ID: s.ID, Kind: s.Kind, Variant: s.Variant, Incarnation: incarnation,
		Key: key(fmt.Sprintf("%s/%d:", s.ID, s.keys)), Certificate: fmt.Appendf(nil, "%s/%d", s.ID, s.keys),
	}
}

// key signs by putting its name before the message. That is enough, since no
// simulated liar tries to forge, and Ed25519 would take half of a run's time.
type key []byte

func (k key) sign(message []byte) []byte { return slices.Concat(k, message) }

// Verify implements node.Key.
func (k key) Verify(message, signature []byte) bool {
	rest, ok := bytes.CutPrefix(signature, k)
	return ok && bytes.Equal(rest, message)
}
