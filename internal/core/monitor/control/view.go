package control

import (
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/monitor/judge"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// View describes the cell's seats, executors and gateways.
func (c *Control) View() *wire.View {
	s := c.state
	view := &wire.View{
		Round: s.Round, Epoch: s.Epoch, Seats: slices.Clone(s.Seats), WallTime: s.WallTime, LeaseTime: s.LeaseTime,
		Certified: s.Certified, Trimmed: s.Trimmed, Forgotten: s.Forgotten(),
		Trusted: s.Trusted, Quarantined: s.Quarantined, Counters: proto.CloneOf(s.Counters),
		Voting: c.Judge.Voting(), SuccessorFirst: c.Judge.SuccessorFirst(), Alarms: c.alarmsRaised(), Unchecked: s.Unchecked,
	}
	for _, id := range c.cell.Gateways {
		member := &wire.Member{Id: id, Process: c.census.Of(id).Process}
		if c.census.Of(id).IsLinkedInPlace() {
			member.Role = wire.Member_SERVING
		}
		view.Members = append(view.Members, member)
	}
	for _, executor := range c.cell.Executors {
		view.Members = append(view.Members, c.member(executor))
	}
	if short := view.ShortOfSpace(); len(short) > 0 {
		view.Alarms = append(view.Alarms, "the disks of "+strings.Join(short, ", ")+
			" are short of space or inodes, so users can only read and remove, and all else is refused as OVERLOADED: make room, and set quotas")
	}
	if full := view.NearlyFull(); len(full) > 0 {
		view.Alarms = append(view.Alarms, "the disks of "+strings.Join(full, ", ")+" are nearly full, so nobody can add files, and only an administrator can remove them")
	}
	if view.IsAllButFull() {
		view.Alarms = append(view.Alarms, "the disks have no room left for the trash, so nothing can be removed: drop the trash, and rebuild executors if that leaves too little")
	}
	if short := view.ShortOfMemory(); len(short) > 0 {
		view.Alarms = append(view.Alarms, strings.Join(short, ", ")+
			" are short of memory for sessions, handles and leases, so users' new ones are refused as OVERLOADED: raise executor_memory, or revoke those who hold most")
	}
	return view
}

func (c *Control) member(executor node.Member) *wire.Member {
	e, directive := c.census.Of(executor.ID), c.state.DirectiveOf(executor.ID)
	member := &wire.Member{
		Id: executor.ID, Variant: executor.Variant, Process: e.Process,
		Decommissioned: directive.GetDecommissioned(), Terminated: directive.GetTerminated(),
	}
	present := c.Judge.Present(executor.ID)
	if present {
		member.Status = e.Status
	}
	heldAt, held := c.Judge.HeldAt(executor.ID)
	if held {
		member.HeldAt = &heldAt
		member.Replay = c.Certifier.Replay(executor.ID)
	}
	place := c.state.SeatOf(executor.ID)
	if place >= wire.SeatCount {
		member.Challenges = c.state.Seats[place].Challenges + 1
	}
	switch {
	case c.state.Holds(executor.ID):
		member.Role = wire.Member_ACTIVE
		member.LagMs = uint32(c.Judge.Backlog(place).Age.Duration().Milliseconds())
		member.Owes = c.Judge.Standing(c.state.Seats[place]).Owes
	case c.Judge.Durable(executor.ID):
		member.Role = wire.Member_STANDBY
	case present:
		member.Role = wire.Member_REBUILDING
	}
	return member
}

func (c *Control) alarmsRaised() (raised []string) {
	raise := func(when bool, format string, args ...any) {
		if when {
			raised = append(raised, fmt.Sprintf(format, args...))
		}
	}
	raise(c.Judge.Stalled() >= judge.LateTicks, "no two variants agree on round %d: requests are refused", c.Judge.Settled()+1)
	raise(c.Judge.DoubtsLeaseTime(), "several variants' timers are ahead of the monitors' lease time, so nobody is blamed and requests are refused: if this lasts, stop the cell and run `ledgerline recover`")
	raised = slices.Concat(raised, c.Seating.Alarms(), c.Certifier.Alarms(), c.lapsedOrders())
	raise(c.Judge.Now() > judge.LateTicks && len(c.Judge.AttestingVariants("")) == 1,
		"only one variant holds the current state: if no other returns, name the copy to trust")
	raise(c.state.Quarantined != "", "variant %s is quarantined", c.state.Quarantined)
	for _, executor := range c.cell.Executors {
		process := c.census.Of(executor.ID).Process
		waiting := process.GetWaiting()
		unusable := process.GetDamaged() || c.census.Of(executor.ID).Status.GetStranded()
		if unusable && c.Judge.KeepsOldStore(executor.ID) && !c.Judge.Current(executor.ID) {
			waiting = disposal.Waiting(disposal.ErrOneIsAside)
		}
		if waiting != "" && waiting != disposal.Ahead && c.state.DirectiveOf(executor.ID).GetKept() == process.GetIncarnation() {
			waiting = disposal.Kept
		}
		raise(waiting != "", "the rebuild of %s waits: %s", executor.ID, waiting)
		raise(process.GetBadSector(), "the folder of %s has a sector that cannot be read: it is rebuilt once the other copies can spare it; check its disk", executor.ID)
		raise(process.GetUndeletable() != "", "an old store of %s could not be deleted: check its disk and file system, and then remove %s", executor.ID, process.GetUndeletable())
		raise(c.Judge.Present(executor.ID) && c.census.Of(executor.ID).Status.AwaitsFellow,
			"the resync of %s waits for another copy, since too few vouch for the records: bring back the executors that are away, or name a copy to trust", executor.ID)
		raise(c.Judge.Present(executor.ID) && c.census.Of(executor.ID).Status.OffChain,
			"%s holds a round that contradicts the log, and may be right: keep its folder, and read docs/operating/ALERTS.md before you rebuild it", executor.ID)
	}
	return raised
}
