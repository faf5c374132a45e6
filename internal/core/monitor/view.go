package monitor

import (
	"slices"

	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// maxFollowerLag is how many entries a monitor may lack and still be shown as a follower, or be handed the lead.
const maxFollowerLag = 2000

// absentTicks is how long a monitor may be silent before an alarm names it.
const absentTicks = 2 * node.Second

// announce sends the view to all who follow it, and the ejections to the gateways.
func (l *leader) announce(withHistory bool) {
	view := l.control.View()
	view.Term, view.Leader, view.WaitMs = l.term, l.env.Self().ID, uint32(l.wait.Milliseconds())
	view.BindsTerms = true
	view.LostBelow, view.UnmendedLeap, view.LosslessLeap = l.lostBelow(), l.unmendedLeap(), l.state.LosslessLeap
	view.Era = l.state.Era().GetId()
	view.Members = append(l.monitors(), view.Members...)
	view.Alarms = append(view.Alarms, l.absenceAlarms()...)
	view.Alarms = append(view.Alarms, l.layoutAlarms()...)
	if l.logIsFull() {
		view.Alarms = append(view.Alarms, "too few executors hold a checkpoint for the log to be trimmed: requests are refused")
	}
	view.Alarms = append(view.Alarms, l.clockAlarms()...)
	view.Alarms = append(view.Alarms, l.fitnessAlarms()...)
	view.Alarms = append(view.Alarms, l.progressAlarms()...)
	if l.refusing() {
		// What the judge makes of a log in doubt would only mislead.
		view.Voting = 0
		view.Alarms = append([]string{l.whyRefusing()}, l.keptStores()...)
	}
	view.Alarms = append(view.Alarms, l.formerLifeAlarms()...)
	l.describeCells(view)
	l.describeRules(view)
	l.describePace(view)
	viewed := &wire.Message{Body: &wire.Message_View{View: view}}
	gateways := slices.DeleteFunc(slices.Clone(l.cell.Gateways), l.lacksRules)
	if withHistory {
		l.tellHistory(gateways)
	}
	for _, gateway := range gateways {
		l.env.Send(gateway, viewed)
	}
	for _, executor := range l.cell.Executors {
		l.env.Send(executor.ID, viewed)
	}
	// The followers' links need it, to refuse the keys that are decommissioned.
	for _, other := range slices.Concat(l.wardens, l.peers()) {
		if !l.onlookers[other] {
			l.env.Send(other, viewed)
		}
	}
	l.viewed = viewed
}

// absenceAlarms is for a cell of three, where a monitor that has lost its warden needs both of its peers.
func (l *leader) absenceAlarms() (alarms []string) {
	for _, id := range l.peers() {
		if len(l.cell.Monitors) == 3 && l.ticks-l.heardAt[id] > absentTicks {
			alarms = append(alarms, l.describe(l.idOf(id))+" is away: until it returns, the cell needs an operator if another monitor's machine reboots")
		}
	}
	return alarms
}

// keptStores names the executors whose wardens will not give them up for this log.
func (l *leader) keptStores() (alarms []string) {
	for _, executor := range l.cell.Executors {
		if l.census.Of(executor.ID).Process.GetWaiting() == disposal.Ahead {
			alarms = append(alarms, "the rebuild of "+executor.ID+" waits: "+disposal.Ahead)
		}
	}
	return alarms
}

func (l *leader) monitors() (members []*wire.Member) {
	for _, id := range l.cell.Monitors {
		member := &wire.Member{Id: id, Process: l.census.Of(id).Process}
		switch {
		case id == l.env.Self().ID:
			member.Role = wire.Member_LEADER
		case !l.census.Of(id).Linked || l.ticks-l.heardAt[id] > node.Second:
		case l.replica.keepsUp(l.idOf(id)):
			member.Role = wire.Member_FOLLOWER
		default:
			member.Role = wire.Member_REBUILDING
		}
		members = append(members, member)
	}
	return members
}

// noteCallers keeps a gateway's latest word on its callers for the next view.
func (l *leader) noteCallers(callers *wire.Callers) {
	if callers == nil {
		return
	}
	l.callers = slices.DeleteFunc(l.callers, func(old *wire.Callers) bool { return old.Gateway == callers.Gateway })
	l.callers = append(l.callers, callers)
}

// describePace adds what gateways need to pace their users.
func (l *leader) describePace(view *wire.View) {
	view.RatedLoad = uint32(l.cell.RatedLoad)
	view.DistanceMs = uint32(l.fitness.Distance().Majority.Duration().Milliseconds())
	view.Budget = l.gate.Budget()
	view.Budget.Brake, view.Budget.BrakeNode = string(l.brakes.told.rule), l.brakes.told.node
	view.Crowded = l.gauge.Crowded()
	view.Callers = l.callers
	l.callers = nil
}
