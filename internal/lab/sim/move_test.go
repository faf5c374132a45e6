package sim

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/node"
)

// moving returns the monitor that has a successor.
func (w *world) moving() *site {
	return w.sites[slices.IndexFunc(w.sites, func(s *site) bool { return s.successor != nil })]
}

// endMove stops the old copy for good.
func (s *storm) endMove() {
	old := s.moving()
	old.outages++
	s.stop(old)
	s.byID[old.ID] = old.successor
}

// commandAskedFor returns the mildest command that monitors without a leader name, if they do.
func (w *world) commandAskedFor() string {
	var alarms []string
	for _, s := range w.sitesOf(node.Gateway) {
		if s.running != nil && w.now-w.oracle.viewAt > time.Second {
			alarms = append(alarms, s.running.voter.MonitorAlarms()...)
		}
	}
	for _, command := range []string{"admit", "recover"} {
		if strings.Contains(strings.Join(alarms, ""), "`ledgerline "+command+"`") {
			return command
		}
	}
	return ""
}

// runOperated is Run with three to five monitors, and an operator who takes no notice of the storm.
// A monitor is moved while its old copy runs on, or the monitors are admitted whenever they listen, or both.
func runOperated(seed uint64, trace io.Writer) (Result, error) {
	w := newWorld(seed, trace)
	w.monitors = []int{3, 3, 4, 5}[seed%4]
	w.moves = seed%3 != 0
	admits := seed%3 != 1
	return w.simulate(func(w *world) {
		s := w.storm
		s.kinds = append(s.kinds, strike{"split", (*storm).split}, strike{"power cut", (*storm).cutPower}, strike{"forgetting", (*storm).forget})
		if admits {
			s.wipesOnly = true
			pick(w, 0, time.Second) // without this draw, every seed would get other faults than it has always had
			cast{storm: s}.admitUntil(s.ends + 5*time.Second)
		}
		if w.moves {
			// As deploy does, the move waits for a cell that has begun.
			w.runUntil(w.between(time.Second, s.ends))
			for w.broken == nil && w.oracle.confirmed == 0 {
				w.runUntil(w.now + time.Second)
			}
			w.moving().successor.outages--
		}
		w.runUntil(s.ends)
		if w.moves {
			s.endMove()
			// A move is one absence. Beside another fault it may take an operator, and the cell must say so.
			w.runUntil(w.now + 8*time.Second)
			if command := w.commandAskedFor(); command != "" {
				w.count("a move that needed " + command)
				return
			}
		}
		w.awaitCalm()
	})
}

func TestOperatedSeeds(t *testing.T) { sweep(t, runOperated) }

// Each copy is on one side of a partition, with half of the other monitors, a gateway and some executors.
func TestAPartitionDuringAMoveGivesOneHistory(t *testing.T) {
	t.Parallel()
	for monitors := 3; monitors <= 5; monitors++ {
		t.Run(fmt.Sprint(monitors), func(t *testing.T) {
			t.Parallel()
			for seed := range *plotSeeds {
				w := newWorld(seed, plotTrace(t))
				w.monitors = monitors
				w.moves = true
				_, err := w.simulate(staged(cast.partDuringMove))
				if err != nil {
					t.Error(err)
				}
			}
		})
	}
}

func (c cast) partDuringMove() {
	const span = 1800 * time.Millisecond
	old := c.moving()
	others := slices.DeleteFunc(c.sitesOf(node.Monitor), func(m *site) bool { return m.ID == old.ID })
	late := others[len(others)/2:]
	// The last to get its layout never hears of the successor. The rest admit it, and the late ones then forget it.
	if len(others) > 2 {
		c.part(span, []*site{old.successor}, late[len(late)-1:])
	}
	// Entries are held back meanwhile, so that it depends on the seed how far the log gets.
	if c.seed%2 == 0 {
		c.intercept = withoutEntries
	}
	old.successor.outages--
	c.runUntil(c.now + 500*time.Millisecond)
	c.intercept = nil
	c.trouble(span, c.sites...)
	c.part(span, append([]*site{old}, late...), append([]*site{old.successor}, others[:len(others)/2]...))
	for _, m := range late {
		c.stop(m)
	}
	c.runUntil(c.now + span)
	c.endMove()
}

// The machines that deploy was told are lost may only be cut off, so both old copies run on.
func TestPartitionsWhileTwoMonitorsOfFiveMoveGiveOneHistory(t *testing.T) {
	t.Parallel()
	for seed := range *plotSeeds {
		w := newWorld(seed, plotTrace(t))
		w.monitors = 5
		w.movesTwo = true
		_, err := w.simulate(staged(cast.partDuringTwoMoves))
		if err != nil {
			t.Error(err)
		}
	}
}

func (c cast) partDuringTwoMoves() {
	const span = 2500 * time.Millisecond
	monitors := c.sitesOf(node.Monitor)
	old, staying, successors := monitors[:2], monitors[2:5], monitors[5:]
	c.trouble(4*span, c.sites...)
	c.part(3*span, old, successors)
	// Entries are held back meanwhile, so that it depends on the seed how far the log gets.
	if c.seed%2 == 0 {
		c.intercept = withoutEntries
	}
	for _, successor := range successors {
		successor.outages--
		c.runUntil(c.now + c.between(span/10, span/4))
	}
	c.intercept = nil
	// One that stays forgets the successors and joins the old copies, so that each side has three monitors or more.
	for _, late := range staying[:2] {
		others := slices.DeleteFunc(slices.Clone(staying), func(m *site) bool { return m == late })
		c.part(span, append([]*site{late}, old...), slices.Concat(others, successors))
		c.stop(late)
		c.runUntil(c.now + span)
	}
	for _, m := range old {
		m.outages++
		c.stop(m)
		c.byID[m.ID] = m.successor
	}
}
