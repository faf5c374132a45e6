package sim

import (
	"fmt"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// recoveryLimit is how long the cell has after the storm, and steadyFor how
	// long it must then stay healthy.
	recoveryLimit = 45 * time.Second
	steadyFor     = time.Second
	lookEvery     = 100 * time.Millisecond
	// stuckAfter is how long a cell that has missed recoveryLimit is watched.
	stuckAfter = 2 * recoveryLimit
	// Rotation stops after rotatesFor, since one that is quicker than a rebuild
	// rightly leaves the pool short at all times.
	rotatesFor = 15 * time.Second

	// In a healthy cell the log reaches back no more than maxUntrimmed checkpoints,
	// maxKept are kept, and no log has more than maxLogFiles segments on a disk.
	maxUntrimmed = 24
	maxKept      = 48
	maxLogFiles  = 40
	// An executor's logs are bounded in bytes too. A monitor's is not, since one
	// snapshot can be larger than several of these tiny segments.
	maxLogBytes = maxLogFiles * segmentBytes
	// maxOverdue is how long after its term a lease may linger, once time runs again.
	maxOverdue = 2 * time.Second
	// maxWallLag is how old the stamp of the latest round may be.
	maxWallLag = 500 * time.Millisecond
)

// awaitCalm runs on until the cell is healthy. One that misses recoveryLimit has failed,
// but runs on all the same, so that the violation can tell a slow cell from a stuck one.
func (w *world) awaitCalm() {
	w.note("", "the faults are over")
	raisedAt := map[*site]time.Duration{}
	ailingAt := w.now
	atLimit := ""
	for w.broken == nil && w.now-ailingAt < steadyFor {
		w.runUntil(w.now + lookEvery)
		if w.now > w.storm.ends+rotatesFor {
			w.cell.RotateEvery = 0
		}
		w.answerAlarms(raisedAt)
		ailment := w.ailment()
		if ailment == "" {
			continue
		}
		ailingAt = w.now
		if w.now > w.storm.ends+stuckAfter {
			w.violate(Recovers, "%s after %v\nThe last view: %v", ailment, stuckAfter, w.oracle.view)
		}
		if w.now > w.storm.ends+recoveryLimit && atLimit == "" {
			atLimit = ailment
		}
	}
	w.result.LongestRecovery = max(w.result.LongestRecovery, ailingAt-w.storm.ends)
	if atLimit != "" && w.broken == nil {
		w.violate(Recovers, "%s after %v, and the cell is whole only after %v", atLimit, recoveryLimit, ailingAt-w.storm.ends)
		w.broken.OnlyLate = true
	}
}

// ailment names the first thing that keeps the cell from full health.
func (w *world) ailment() string {
	view := w.oracle.view
	switch {
	case view == nil || w.now-w.oracle.viewAt > lookEvery:
		return "no monitor leads"
	case view.Voting < wire.SeatCount:
		return fmt.Sprintf("%d seats vote", view.Voting)
	case view.Certified > view.Trimmed+maxUntrimmed || view.Certified > view.Forgotten+maxKept:
		return "old rounds or checkpoints are not let go"
	}
	for _, member := range view.Members {
		if ailment := w.ailmentOf(member); ailment != "" {
			return member.Id + " " + ailment
		}
	}
	for _, c := range w.clients {
		if c.servedAt < w.storm.ends {
			return c.caller.Name + " has had no write answered"
		}
	}
	return w.oracle.overdue()
}

func (w *world) ailmentOf(member *wire.Member) string {
	s := w.byID[member.Id]
	if s.running == nil || member.Role == wire.Member_DOWN || member.Role == wire.Member_REBUILDING {
		return "is " + member.Role.String()
	}
	if s.aside != nil {
		return "still has a store set aside"
	}
	for _, log := range []string{"raft", "journal", "checkpoints"} {
		files, _ := s.disk.List(log)
		if size := s.disk.Bytes(log); !w.hasCosts() && (len(files) > maxLogFiles || s.Kind == node.Executor && size > maxLogBytes) {
			return fmt.Sprintf("keeps %d bytes in %d files in %s", size, len(files), log)
		}
	}
	if store := s.running.store; s.Kind == node.Executor && (store == nil || !w.oracle.holds(store, store.checkpoint)) {
		return "has a store that is wrong"
	}
	return ""
}

// overdue looks for a lease that has outlived its deadline.
func (o *oracle) overdue() string {
	leaseTime := o.last.GetLeaseTime()
	for _, deadline := range o.deadlines {
		if deadline+uint64(maxOverdue.Milliseconds()) < leaseTime {
			return "a lease is overdue"
		}
	}
	if len(o.ahead) > 0 {
		return "a round that a liar was sent has not been reached, and so not judged"
	}
	if stampOf(o.last) < o.w.now-maxWallLag {
		return "wall time is behind"
	}
	if o.leaseTimeRoseAt < o.w.now-lookEvery {
		return "lease time stands still"
	}
	return ""
}
