package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/lab/simdisk"
)

var plotSeeds = flag.Uint64("plot-seeds", min(3, seedsPerCore), "how many seeds each test of a forgetful monitor runs")

// cast is a healthy cell's nodes, by the parts that they play.
type cast struct {
	*storm
	leader, forgetful, stale *site
	seats, standbys          []*site
}

// stage runs a plot in cells that are healthy, and then demands that they recover.
func stage(t *testing.T, plot func(cast)) (total Result) {
	t.Parallel()
	for seed := range *plotSeeds {
		result, err := simulate(seed, nil, func(w *world) {
			w.cell.RotateEvery, w.storm.ends = 0, 0
			w.storm.kinds = []strike{{"none", func(*storm) {}}}
			w.awaitCalm()
			plot(castOf(w))
			w.storm.ends = w.now
			w.awaitCalm()
		})
		if total.Add(result); err != nil {
			t.Error(err)
		}
	}
	return total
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

func TestAWipedMonitorWaitsForALeaderThatSoonReturns(t *testing.T) {
	total := stage(t, func(c cast) {
		const absence = 15 * time.Second
		c.commitUnseen()
		c.keepDown(absence, c.leader)
		c.stop(c.forgetful)
		c.forgetful.disk, c.forgetful.diskHarmed = newDisk(), true
		c.trouble(absence, c.seats...)
		c.runUntil(c.now + absence)
	})
	if n := total.Counts["drops of unanswered rounds"]; n > 0 {
		t.Errorf("%d runs dropped rounds", n)
	}
}

func TestAWipedMonitorServesWithOnePeerInTheEnd(t *testing.T) {
	stage(t, func(c cast) {
		const absence = 35 * time.Second
		c.keepDown(absence, c.stale)
		c.runUntil(c.now + time.Second)
		c.stop(c.forgetful)
		c.forgetful.disk, c.forgetful.diskHarmed = newDisk(), true
		c.runUntil(c.now + time.Second)
		c.expectService(absence - 2*time.Second)
	})
}

func TestTheCellServesOnAfterARollbackDropsSeatChanges(t *testing.T) {
	total := stage(t, func(c cast) {
		const absence = 12 * time.Second
		backup := c.forgetful.disk.Backup()
		c.commitUnseen()
		c.keepDown(absence, c.leader)
		c.stop(c.forgetful)
		c.forgetful.disk, c.forgetful.diskHarmed = backup, true
		c.runUntil(c.now + time.Second)
		c.expectService(absence - time.Second)
	})
	if total.Counts["drops of unanswered rounds"] == 0 {
		t.Error("no run dropped a round")
	}
}
