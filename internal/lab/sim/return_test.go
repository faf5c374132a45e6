package sim

import (
	"flag"
	"io"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
)

var plotSeeds = flag.Uint64("plot-seeds", min(3, seedsPerCore), "how many seeds each test of a forgetful monitor runs")

var tracePlots = flag.Bool("plot-trace", false, "print the trace of each scripted run")

// cast is a healthy cell's nodes, by the parts that they play.
type cast struct {
	*storm
	leader, forgetful, stale *site
	seats, standbys          []*site
}

// stage runs a plot in cells that are healthy, and then demands that they recover.
func stage(t *testing.T, plot func(cast)) {
	t.Parallel()
	for seed := range *plotSeeds {
		_, err := simulate(seed, plotTrace(t), staged(plot))
		if err != nil {
			t.Error(err)
		}
	}
}

// plotTrace is where a plot's trace goes: nowhere, unless -plot-trace is given.
func plotTrace(t *testing.T) io.Writer {
	if !*tracePlots {
		return nil
	}
	return t.Output()
}

func staged(plot func(cast)) func(*world) {
	return func(w *world) {
		plot(calmCast(w))
		w.storm.ends = w.now
		w.awaitCalm()
	}
}

// calmCast waits until a cell that has no storm is healthy.
func calmCast(w *world) cast {
	w.cell.RotateEvery, w.storm.ends = 0, 0
	w.storm.kinds = []strike{{"none", func(*storm) {}}}
	w.awaitCalm()
	return castOf(w)
}

func castOf(w *world) cast {
	c := cast{storm: w.storm, leader: w.storm.leader()}
	followers := slices.DeleteFunc(w.sitesOf(node.Monitor), func(m *site) bool { return m == c.leader })
	c.forgetful, c.stale = followers[0], followers[1]
	for _, e := range w.sitesOf(node.Executor) {
		if slices.ContainsFunc(w.oracle.view.Seats, func(s *wire.Seat) bool { return s.Executor == e.ID }) {
			c.seats = append(c.seats, e)
		} else {
			c.standbys = append(c.standbys, e)
		}
	}
	return c
}

// part cuts two groups from each other, both ways.
func (c cast) part(span time.Duration, these, those []*site) {
	c.trouble(span, slices.Concat(these, those)...)
	for _, this := range these {
		for _, that := range those {
			out, back := c.network.path(this, that), c.network.path(that, this)
			out.cuts, back.cuts = out.cuts+1, back.cuts+1
			c.after(span, func() { out.cuts, back.cuts = out.cuts-1, back.cuts-1 })
		}
	}
}

// expectService lets time pass, in which a write must be confirmed.
func (c cast) expectService(span time.Duration) {
	confirmed := c.oracle.confirmed
	if c.runUntil(c.now + span); c.oracle.confirmed == confirmed {
		c.violate(Serves, "no write was confirmed in %v\nThe last view: %v", span, c.oracle.view)
	}
}

// The seats that a stale monitor knows of were replaced in the rounds that it
// lacks, so their heads say nothing of what their successors have confirmed.
func TestAWipedMonitorDoesNotTakeTheWordOfReplacedSeats(t *testing.T) {
	stage(t, func(c cast) { c.forgetTakeover(newDisk()) })
}

func TestARolledBackMonitorDoesNotTakeTheWordOfReplacedSeats(t *testing.T) {
	stage(t, func(c cast) { c.forgetTakeover(c.forgetful.disk.Backup()) })
}

// forgetTakeover has standbys take every seat behind a partition. A follower that
// saw it then returns on the other side, with a disk that did not.
func (c cast) forgetTakeover(disk *simdisk.Disk) {
	const takeover, absence = 8 * time.Second, 40 * time.Second
	ahead, behind := append(c.standbys, c.leader), append(c.seats, c.stale)
	c.part(takeover+absence, ahead, behind)
	c.part(takeover, []*site{c.forgetful}, behind)
	c.runUntil(c.now + time.Second)
	c.expectService(takeover - time.Second)

	c.stop(c.forgetful)
	c.forgetful.disk, c.forgetful.diskHarmed = disk, true
	c.part(absence, []*site{c.forgetful}, ahead)
	c.runUntil(c.now + absence)
}

// commitUnseen has the leader and one follower commit rounds that no executor
// receives, among them two seat changes of which the gateways hear.
func (c cast) commitUnseen() {
	const span = 600 * time.Millisecond
	c.part(span+excuseLasts, []*site{c.leader}, slices.Concat(c.seats, c.standbys, []*site{c.stale}))
	for _, seat := range c.seats[:2] {
		c.runUntil(c.now + span/3)
		c.stop(seat)
	}
	c.runUntil(c.now + span/3)
}

// expectRefusal lets time pass, in which no monitor may come to lead.
func (c cast) expectRefusal(span time.Duration) {
	term := c.oracle.view.Term
	c.runUntil(c.now + span)
	if c.oracle.view.Term != term {
		c.violate(Durable, "%s leads, although nobody could vouch for %s", c.oracle.view.Leader, c.forgetful)
	}
}

// restart starts a monitor again on a disk, with a warden that knows nothing of its last instance.
func (c cast) restart(monitor *site, disk *simdisk.Disk) {
	c.stop(monitor)
	monitor.disk = disk
	monitor.note = note{}
}

func TestAForgetfulMonitorWaitsForTheLeaderHoweverLong(t *testing.T) {
	const absence = 35 * time.Second
	for name, older := range map[string]func(*simdisk.Disk) *simdisk.Disk{
		"wiped":       func(*simdisk.Disk) *simdisk.Disk { return newDisk() },
		"rolled back": (*simdisk.Disk).Backup,
	} {
		t.Run(name, func(t *testing.T) {
			stage(t, func(c cast) {
				disk := older(c.forgetful.disk)
				c.commitUnseen()
				c.keepDown(absence, c.leader)
				c.stop(c.forgetful)
				c.forgetful.disk = disk
				c.trouble(absence, c.seats...)
				c.expectRefusal(absence)
			})
		})
	}
}

// longAbsence is long enough for an alarm to name an absent monitor, and for the last release to have demoted it.
const longAbsence = 3 * time.Second

// Its one peer may have been rolled back, however long the third has been away.
func TestAWipedMonitorWaitsForBothPeers(t *testing.T) {
	stage(t, func(c cast) {
		const absence = 10 * time.Second
		c.keepDown(absence, c.stale)
		c.runUntil(c.now + longAbsence)
		c.restart(c.forgetful, newDisk())
		c.runUntil(c.now + time.Second)
		c.expectNoWrite(absence - longAbsence - 2*time.Second)
		c.runUntil(c.now + absence)
	})
}

// expectNoWrite lets time pass, in which none may be confirmed.
func (c cast) expectNoWrite(span time.Duration) {
	confirmed := c.oracle.confirmed
	c.expectRefusal(span)
	if c.oracle.confirmed != confirmed {
		c.violate(Durable, "a write was confirmed, although nobody could vouch for %s", c.forgetful)
	}
}

// The cell refuses meanwhile, but it loses nothing and recovers by itself.
func TestAMonitorWipedJustAfterAnotherLeftLosesNothing(t *testing.T) {
	stage(t, func(c cast) {
		const absence = 35 * time.Second
		c.keepDown(absence, c.stale)
		c.runUntil(c.now + time.Second)
		c.stop(c.forgetful)
		c.forgetful.disk = newDisk()
		c.runUntil(c.now + absence)
	})
}

// The new instance must pass on what it has yet to make up, or its warden would vouch for the rollback.
func TestASecondRestartDoesNotHideARollback(t *testing.T) {
	stage(t, func(c cast) {
		const absence = 10 * time.Second
		backup := c.forgetful.disk.Backup()
		c.commitUnseen()
		c.trouble(absence, c.seats...)
		c.intercept = func(from *process, m *wire.Message) *wire.Message {
			if from.site == c.leader && m.GetRaft() != nil {
				return &wire.Message{Body: &wire.Message_Raft{Raft: []byte("lost")}}
			}
			return m
		}
		c.restart(c.forgetful, backup)
		c.runUntil(c.now + time.Second)
		c.keepDown(absence, c.leader)
		c.intercept = nil
		c.stop(c.forgetful)
		c.expectRefusal(absence)
	})
}

// A monitor that answered its peers in a new cell, but heard too little to be admitted itself,
// has a blank disk that it never lost. Another's loss must not then look like a second.
func TestADiskLostInACellsFirstMomentsNeedsNoOperator(t *testing.T) {
	t.Parallel()
	for seed := range *plotSeeds {
		_, err := simulate(seed, nil, func(w *world) {
			w.cell.RotateEvery, w.storm.ends = 0, 0
			w.storm.kinds = []strike{{"none", func(*storm) {}}}
			monitors := w.sitesOf(node.Monitor)
			w.intercept = func(from *process, m *wire.Message) *wire.Message {
				if from.site == monitors[0] && m.GetInquiry() != nil {
					return &wire.Message{Body: &wire.Message_Inquiry{Inquiry: &wire.Inquiry{Instance: 2}}}
				}
				return m
			}
			w.runUntil(1500 * time.Millisecond)
			cast{storm: w.storm}.restart(monitors[1], newDisk())
			w.runUntil(w.now + time.Millisecond)
			w.intercept = nil
			w.storm.keepDown(time.Second, monitors[2])
			w.storm.ends = w.now + time.Second
			w.awaitCalm()
		})
		if err != nil {
			t.Error(err)
		}
	}
}

// Of five monitors, one acknowledges a round and forgets it, and three that lack the
// round admit it. The leader must not add a later acknowledgement to the forgotten one.
func TestAForgottenAcknowledgementCommitsNothing(t *testing.T) {
	t.Parallel()
	for seed := range *plotSeeds {
		w := newWorld(seed, nil)
		w.monitors = 5
		_, err := w.simulate(staged(func(c cast) {
			const absence = 5 * time.Second
			others := slices.DeleteFunc(c.sitesOf(node.Monitor), func(m *site) bool { return m == c.leader || m == c.forgetful })
			backup := c.forgetful.disk.Backup()
			// The leader's messages take so long that the admission comes first.
			const lag = 350 * time.Millisecond
			for _, other := range others {
				c.network.path(c.leader, other).lag += lag
			}
			c.part(absence, []*site{c.leader}, others[1:])
			c.runUntil(c.now + 100*time.Millisecond)
			c.part(absence, []*site{c.leader}, []*site{c.forgetful})
			c.restart(c.forgetful, backup)
			c.runUntil(c.now + lag)
			c.part(absence, []*site{c.leader, others[0]}, append(others[1:], c.forgetful))
			c.trouble(absence, c.seats...)
			c.runUntil(c.now + absence)
			for _, other := range others {
				c.network.path(c.leader, other).lag -= lag
			}
		}))
		if err != nil {
			t.Error(err)
		}
	}
}
