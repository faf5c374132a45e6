package monitor

import (
	"slices"

	"ledgerline/internal/core/monitor/rejoin"
	"ledgerline/internal/core/monitor/timeout"
	"ledgerline/internal/core/node"
)

// A leader probes its followers' clocks every few ticks, and they answer. So either
// side can miss the other much sooner than Raft's heartbeats would show it.

// watch is what a monitor knows of silences and delays.
type watch struct {
	timeout.Timeout
	// quiet is how long ago each peer last sent anything.
	quiet [rejoin.MaxMonitors + 1]node.Ticks
	// missed counts the ticks that this monitor has missed since each peer was last heard.
	missed [rejoin.MaxMonitors + 1]node.Ticks
	// majorityQuiet is how long a majority had been quiet at the last tick.
	majorityQuiet node.Ticks
	// suspect is the leader that was taken for lost, until it is heard again or its link closes.
	suspect rejoin.ID
}

func (r *replica) timeout() node.Ticks {
	if r.m.state.SpendsErasTooFast() {
		return timeout.Most
	}
	return r.watch.Ticks(2*r.m.fitness.Distance().Majority + r.m.fitness.MajorityDiskWait())
}

// timedOut reports whether a wait has lasted for the timeout.
func (r *replica) timedOut(wait node.Ticks) bool { return wait >= timeout.Least && wait >= r.timeout() }

// lead returns the leader that Raft follows, which may be this monitor, or nobody.
func (r *replica) lead() rejoin.ID {
	if r.raft == nil {
		return rejoin.Nobody
	}
	return rejoin.ID(r.raft.BasicStatus().Lead)
}

// hear follows any message from a peer.
func (r *replica) hear(from rejoin.ID) {
	w := &r.watch
	if w.quiet[from] == 0 {
		return
	}
	switch from {
	case w.suspect:
		w.NoteFalseAlarm(w.quiet[from])
		w.suspect = rejoin.Nobody
	case r.lead():
		w.Note(w.quiet[from])
	}
	w.quiet[from], w.missed[from] = 0, 0
}

func (r *replica) tickWatch() {
	w := &r.watch
	w.Tick(r.term(), r.lead() != rejoin.Nobody)
	w.Note(r.m.env.Missed())
	// A leader's silence is noted when it ends, and its followers' when that of a majority does.
	majority := r.majoritySilence(&w.quiet)
	if r.leads() && majority < w.majorityQuiet {
		w.Note(w.majorityQuiet)
	}
	w.majorityQuiet = majority
	for id := range w.quiet {
		if w.quiet[id] > 0 {
			w.missed[id] += r.m.env.Missed()
		}
		w.quiet[id]++
	}
}

// suspectLeader ends a follower's wait for a leader that has been quiet for the timeout.
func (r *replica) suspectLeader() {
	lead := r.lead()
	quiet := r.watch.quiet[lead]
	wait := quiet
	// Once a peer has given up too, this monitor's own delays are no excuse: neither its stalls, nor what they added to the timeout.
	if r.rivalry.isPreceded() {
		quiet += r.watch.missed[lead]
		wait = 2 * quiet
	}
	if lead == rejoin.Nobody || r.silence >= silenceTicks-1 || quiet < timeout.Least || !r.timedOut(wait) {
		return
	}
	r.m.env.Log().Info("taking the leader for lost", "monitor", r.m.nameOf(lead), "silence", quiet.Duration())
	r.watch.suspect = lead
	r.silence = silenceTicks - 1
}

// majoritySilence is how long this monitor has not heard enough peers to make a majority with it.
func (r *replica) majoritySilence(of *[rejoin.MaxMonitors + 1]node.Ticks) node.Ticks {
	var room [rejoin.MaxMonitors]node.Ticks
	silences := room[:0]
	for i := range r.m.cell.Monitors {
		if id := rejoin.ID(i + 1); id != r.m.self() {
			silences = append(silences, of[id])
		}
	}
	slices.Sort(silences)
	return silences[len(r.m.cell.Monitors)/2-1]
}
