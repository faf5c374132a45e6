package sim

import (
	"fmt"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
	"ledgerline/internal/lab/simdisk"
)

// storm is one run's faults. Each run draws a few kinds and repeats them, which
// reaches deeper than an even mix of all.
//
// It stays within the fault model by naming its few victims in advance: the one
// variant that may lie, the one clock that may be wrong, and the disks that may
// be lost. Crashes, pauses, cuts and power failures may strike anyone at once.
type storm struct {
	*world
	ends    time.Duration
	kinds   []strike
	meanGap time.Duration

	liars    []*site
	badClock *site
	// badDisks are one monitor's, and those of two executors of different variants.
	badDisks []*site
	backups  map[*site]*simdisk.Disk
	settings int
	// wipesOnly says that a disk is only ever lost whole, so that an operator's word is true.
	wipesOnly bool

	// These are set in a deployment (machines.go). images are what the bad disk has held.
	badDiskMachine, badClockMachine *machine
	images                          []image
}

type strike struct {
	name string
	do   func(*storm)
}

func newStorm(w *world) *storm {
	s := &storm{
		world: w, ends: pick[time.Duration](w, 8, 15, 15, 30) * time.Second, backups: map[*site]*simdisk.Disk{},
		meanGap: pick[time.Duration](w, 300, 1000, 3000) * time.Millisecond,
	}
	for range 1 + w.random.IntN(6) {
		s.kinds = append(s.kinds, pick(w, strikes...))
	}
	executors, monitors := w.sitesOf(node.Executor), w.sitesOf(node.Monitor)
	liar := pick(w, executors...).Variant
	s.liars = slices.DeleteFunc(slices.Clone(executors), func(e *site) bool { return e.Variant != liar })
	s.badClock = pick(w, pick(w, monitors...), pick(w, monitors...), executors[w.random.IntN(wire.SeatCount)])
	first := w.random.IntN(executorCount - 1)
	s.badDisks = []*site{pick(w, monitors...), executors[first], executors[first+1]}
	if w.deployed {
		s.aimAtMachines()
	}
	w.after(pick(w, w.between(0, time.Second), w.between(time.Second, 4*time.Second)), s.strike)
	return s
}

func (s *storm) strike() {
	kind := pick(s.world, s.kinds...)
	s.count("faults: " + kind.name)
	kind.do(s)
	// Some faults come on the heels of the last, in the middle of its repair.
	if gap := s.between(0, pick(s.world, 50*time.Millisecond, 2*s.meanGap, 2*s.meanGap, 2*s.meanGap)); s.now+gap < s.ends {
		s.after(gap, s.strike)
	}
}

// span draws how long a fault lasts. None outlasts the storm.
func (s *storm) span() time.Duration {
	most := pick(s.world, 300*time.Millisecond, 1500*time.Millisecond, 4*time.Second, 8*time.Second)
	if s.oneIn(20) {
		most = s.ends
	}
	return min(s.between(most/10, most), max(s.ends-s.now, 0))
}

func (s *storm) announce(span time.Duration, format string, args ...any) {
	s.note("", "FAULT %s, for %v", fmt.Sprintf(format, args...), span.Round(time.Millisecond))
}

// trouble excuses the sites for being late.
func (s *storm) trouble(span time.Duration, sites ...*site) {
	for _, troubled := range sites {
		troubled.troubles = append(troubled.troubles, interval{s.now, s.now + span})
	}
}

// victim favours the nodes on which most depends: the leader and the seats.
func (s *storm) victim() *site {
	switch s.random.IntN(6) {
	case 0:
		return s.leader()
	case 1, 2:
		return s.seated()
	}
	return pick(s.world, s.sitesOf(pick(s.world, node.Monitor, node.Monitor, node.Executor, node.Executor, node.Gateway))...)
}

func (s *storm) leader() *site {
	if view := s.oracle.view; view != nil {
		return s.byID[view.Leader]
	}
	return pick(s.world, s.sitesOf(node.Monitor)...)
}

func (s *storm) seated() *site {
	if view := s.oracle.view; view != nil {
		if seat := pick(s.world, view.Seats...); !seat.Empty() {
			return s.byID[seat.Executor]
		}
	}
	return pick(s.world, s.sitesOf(node.Executor)...)
}

// set gives sites one of package fault's faults for a while.
func (s *storm) set(setting fault.Setting, span time.Duration, sites ...*site) {
	s.announce(span, "%s %v %v on %v", setting.Kind, setting.Span, setting.Rate, sites)
	s.settings++
	setting.ID = s.settings
	for _, target := range sites {
		target.setFaults(append(target.faults, setting))
		s.after(span, func() {
			target.setFaults(slices.DeleteFunc(target.faults, func(f fault.Setting) bool { return f.ID == setting.ID }))
		})
	}
}

func (s *site) setFaults(faults []fault.Setting) {
	if s.faults = faults; s.running != nil {
		s.running.injector.Set(faults...)
	}
}

func (s *site) String() string { return s.ID }
