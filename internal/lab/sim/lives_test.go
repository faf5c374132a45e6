package sim

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/core/incarnation"
	"ledgerline/internal/core/monitor"
	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
	"ledgerline/meta"
)

// In these plots a cell loses its disks and starts a new life, and then monitors return with the logs of the former one.

// A rebirth prepares the empty disks of a cell's next life.
type rebirth func(c cast, life uint64)

func begin(c cast, life uint64) { c.cell.BeginsAt = life }

func recoverEmpty(c cast, life uint64) {
	for _, m := range c.sitesOf(node.Monitor) {
		c.installRecovery(m, life)
	}
}

var rebirths = map[string]rebirth{"begin": begin, "recover": recoverEmpty}

func (c cast) nextLife() uint64 { return wire.LifeAfter(0, epoch.Add(c.now)) }

func (c cast) installRecovery(m *site, life uint64) {
	first := state.First(&c.cell).State
	first.RecoveredAt = life
	m.disk = newDisk()
	err := monitor.WriteRecovered(m.disk, &c.cell, first, nil)
	if err != nil {
		panic(err)
	}
}

// liveAgain returns the monitors' old disks once the new life is healthy. The former life is the longer, and has had more elections.
func (c cast) liveAgain(prepare rebirth) (old map[*site]*simdisk.Disk, life uint64) {
	for range 2 {
		c.trouble(time.Second, c.sites...)
		c.stop(c.byID[c.oracle.view.Leader])
		c.runUntil(c.now + time.Second)
	}
	for _, client := range c.clients {
		client.script = []meta.Request{}
	}
	c.runUntil(c.now + attemptLimit)
	for _, m := range c.machines {
		c.switchOff(m, time.Second, true)
	}
	old = map[*site]*simdisk.Disk{}
	for _, s := range c.sites {
		old[s], s.disk, s.stores = s.disk, newDisk(), stores{}
	}
	c.world.oracle, c.clients = newOracle(c.world), nil
	life = c.nextLife()
	prepare(c, life)
	c.ends = c.now + time.Second
	c.runUntil(c.ends)
	c.startClients()
	c.awaitCalm()
	c.cell.Founded, c.cell.BeginsAt = true, 0
	return old, life
}

// bringBack reboots some monitors' machines, with those monitors' old logs.
func (c cast) bringBack(old map[*site]*simdisk.Disk, monitors ...*site) {
	c.trouble(time.Second, c.sites...)
	for _, m := range monitors {
		if m.machine.warden.running != nil {
			c.switchOff(m.machine, 100*time.Millisecond, true)
		}
		m.disk, m.diskHarmed = old[m], true
	}
}

// stageLives runs a plot with three, four and five monitors, each on a machine of its own.
func stageLives(t *testing.T, plot func(cast)) (violations []error) {
	for monitors := 3; monitors <= 5; monitors++ {
		w := newWorld(uint64(monitors), plotTrace(t))
		w.monitors, w.deployed = monitors, monitors == deployedMachines
		_, err := w.simulate(func(w *world) { plot(calmCast(w)) })
		if err != nil {
			violations = append(violations, fmt.Errorf("with %d monitors: %w", monitors, err))
		}
	}
	return violations
}

func expectOfEachRebirth(t *testing.T, plot func(cast, rebirth)) {
	for name, prepare := range rebirths {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			err := errors.Join(stageLives(t, func(c cast) { plot(c, prepare) })...)
			if err != nil {
				t.Error(err)
			}
		})
	}
}

func (c cast) awaitCalmAfterReboot() {
	c.ends = c.now + time.Second
	c.runUntil(c.ends)
	c.awaitCalm()
}

func TestAMonitorWithTheLogOfAFormerLifeIsRefilled(t *testing.T) {
	expectOfEachRebirth(t, func(c cast, prepare rebirth) {
		old, _ := c.liveAgain(prepare)
		c.bringBack(old, c.byID[c.oracle.view.Leader])
		c.awaitCalmAfterReboot()
	})
}

// So an earlier release began a cell again. The old log has the higher term.
func TestAnOldLogDoesNotUndoALifeThatHasNoNumber(t *testing.T) {
	t.Parallel()
	violations := stageLives(t, func(c cast) {
		old, _ := c.liveAgain(func(cast, uint64) {})
		c.bringBack(old, c.byID[c.oracle.view.Leader])
		c.runUntil(c.now + 5*time.Second)
		c.expectService(time.Second)
		if alarms := strings.Join(c.oracle.view.Alarms, "; "); !strings.Contains(alarms, "from before the cell began again") {
			c.violate(Truthful, "the alarms are: %s", alarms)
		}
	})
	if violations != nil {
		t.Error(errors.Join(violations...))
	}
}

// The old logs are a majority, and could admit each other.
func TestLogsOfAFormerLifeElectNobodyOnceAWardenKnowsOfTheLater(t *testing.T) {
	expectOfEachRebirth(t, func(c cast, prepare rebirth) {
		old, life := c.liveAgain(prepare)
		c.cell.Life = life
		c.bringBack(old, c.sitesOf(node.Monitor)...)
		c.intercept = func(from *process, m *wire.Message) *wire.Message {
			if m.GetRaft() != nil || m.GetStanding() != nil || m.GetDisposalReport() != nil {
				c.violate(Durable, "%s takes part with the log of a former life", from.self.ID)
			}
			return m
		}
		c.runUntil(c.now + 5*time.Second)
	})
}

func TestACellWhoseMonitorsHaveAllMovedBeginsAgain(t *testing.T) {
	t.Parallel()
	violations := stageLives(t, func(c cast) {
		c.liveAgain(func(c cast, life uint64) {
			begin(c, life)
			c.cell.MonitorMoves = map[string]uint64{}
			for i, m := range c.sitesOf(node.Monitor) {
				c.cell.MonitorMoves[m.ID] = uint64(i + 1)
				m.rekey(uint64(i+1)*incarnation.Generation + 1)
			}
		})
		// The log names them too, so a monitor that loses its disk is refilled.
		blank := c.byID[c.oracle.view.Leader]
		c.bringBack(map[*site]*simdisk.Disk{blank: newDisk()}, blank)
		c.awaitCalmAfterReboot()
	})
	if violations != nil {
		t.Error(errors.Join(violations...))
	}
}

func TestARecoveryThatReachedOneMonitorDoesNotDisturbTheCell(t *testing.T) {
	t.Parallel()
	violations := stageLives(t, func(c cast) {
		c.switchOff(c.stale.machine, 100*time.Millisecond, true)
		c.installRecovery(c.stale, c.nextLife())
		c.runUntil(c.now + 5*time.Second)
		c.expectService(time.Second)
		if term := c.oracle.view.Term; term >= wire.LeastLife {
			c.violate(Durable, "the cell has entered the recovery's term %d", term)
		}
	})
	if violations != nil {
		t.Error(errors.Join(violations...))
	}
}

// The two boot before the others. Of three monitors they would be a majority.
func TestARecoveryThatWasGivenUpSetsNoFloorForAnEmptyMonitor(t *testing.T) {
	t.Parallel()
	violations := stageLives(t, func(c cast) {
		monitors := c.sitesOf(node.Monitor)
		if len(monitors) == 3 {
			return
		}
		c.trouble(3*time.Second, c.sites...)
		for _, m := range monitors[2:] {
			c.switchOff(m.machine, 2*time.Second, true)
		}
		c.bringBack(map[*site]*simdisk.Disk{monitors[0]: newDisk(), monitors[1]: newDisk()}, monitors[:2]...)
		c.installRecovery(monitors[0], c.nextLife())
		c.intercept = func(from *process, m *wire.Message) *wire.Message {
			if m.GetStanding().GetTerm() >= wire.LeastLife {
				c.violate(Durable, "%s passes on the recovery's term", from.self.ID)
			}
			return m
		}
		c.runUntil(c.now + 5*time.Second)
	})
	if violations != nil {
		t.Error(errors.Join(violations...))
	}
}
