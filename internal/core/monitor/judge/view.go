package judge

import (
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/custody"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// alarms are the troubles that stay on show for a while after they happen.
type alarms struct {
	slow, straggler           string
	slowUntil, stragglerUntil node.Ticks
}

// View describes the cell's seats, executors and gateways.
func (j *Judge) View() *wire.View {
	s := j.state
	view := &wire.View{
		Round: s.Round, Epoch: s.Epoch, Seats: slices.Clone(s.Seats), WallTime: s.WallTime, LeaseTime: s.LeaseTime,
		Certified: s.Certified, Trimmed: s.Trimmed, Forgotten: s.Forgotten(),
		Trusted: s.Trusted, Quarantined: s.Quarantined, Counters: proto.CloneOf(s.Counters),
		Voting: j.voting(), Alarms: j.alarmsRaised(),
	}
	for _, id := range j.cell.Gateways {
		member := &wire.Member{Id: id, Process: j.census.Of(id).Process}
		if j.census.Of(id).Linked {
			member.Role = wire.Member_SERVING
		}
		view.Members = append(view.Members, member)
	}
	for _, executor := range j.cell.Executors {
		view.Members = append(view.Members, j.member(executor))
	}
	return view
}

func (j *Judge) member(executor node.Member) *wire.Member {
	e, sentence := j.census.Of(executor.ID), j.state.SentenceOf(executor.ID)
	member := &wire.Member{
		Id: executor.ID, Variant: executor.Variant, Process: e.Process,
		Condemned: sentence.GetCondemned(), Dismissed: sentence.GetDismissed(),
	}
	present := j.present(executor.ID)
	if present {
		member.Status = e.Status
	}
	switch i := j.state.SeatOf(executor.ID); {
	case i >= 0 && i < wire.SeatCount:
		member.Role = wire.Member_ACTIVE
		member.LagMs = uint32(j.votes.backlogAfter(j.tenures[i].voted, j.now).Age.Duration().Milliseconds())
	case j.durable(executor.ID):
		member.Role = wire.Member_STANDBY
	case present:
		member.Role = wire.Member_REBUILDING
	}
	return member
}

func (j *Judge) alarmsRaised() (raised []string) {
	raise := func(when bool, format string, args ...any) {
		if when {
			raised = append(raised, fmt.Sprintf(format, args...))
		}
	}
	raise(j.Stalled() >= lateTicks, "no two variants agree on round %d: requests are refused", j.votes.settled+1)
	raise(j.DoubtsLeaseTime(), "several variants' timers are ahead of the monitors' lease time, so nobody is blamed and requests are refused: if this lasts, stop the cell and run `ledgerline recover`")
	raise(j.Seated() < wire.SeatCount, "%d of 3 seats are filled: no standby is ready", j.Seated())
	raise(j.now > lateTicks && len(j.attestingVariants("")) == 1,
		"only one variant holds the current state: if no other returns, name the copy to trust")
	raise(j.now < j.alarms.slowUntil, "%s is too slow for the load", j.alarms.slow)
	raise(j.now < j.alarms.stragglerUntil, "%s fell behind the kept checkpoints and must resync", j.alarms.straggler)
	raise(j.state.Quarantined != "", "variant %s is quarantined", j.state.Quarantined)
	for _, executor := range j.cell.Executors {
		process := j.census.Of(executor.ID).Process
		waiting := process.GetWaiting()
		unusable := process.GetDamaged() || j.census.Of(executor.ID).Status.GetStranded()
		if unusable && j.keepsOldStore(executor.ID) && !j.current(executor.ID) {
			waiting = custody.Waiting(custody.ErrOneIsAside)
		}
		raise(waiting != "", "the rebuild of %s waits: %s", executor.ID, waiting)
		raise(j.present(executor.ID) && j.census.Of(executor.ID).Status.OffChain,
			"%s holds a round that contradicts the log, and may be right: keep its folder, and read docs/OPERATIONS.md before you rebuild it", executor.ID)
	}
	return raised
}
