package monitor

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"ledgerline/internal/core/monitor/state"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// firstRules returns those that a new leader begins with. A cell that has had no
// round has no release to go back to, so it starts on the newest.
func firstRules(s *state.State) meta.Rules {
	if s.Round == 0 {
		return meta.NewestRules
	}
	return wire.RulesOf(s)
}

// obey carries out an administrator's order, or says why not.
func (l *leader) obey(order unanswered) error {
	command := order.command
	datesLeap := command.Kind == wire.Command_FOLLOW_CLOCK && l.check.Passed()
	switch {
	case l.refusing() && !datesLeap:
		return errors.New("the monitors' log is in doubt, so it can record no order; see `ledgerline status`")
	case command.Kind == wire.Command_SWITCH_RULES:
		return l.switchRules(meta.Rules(command.Rules))
	case command.Kind == wire.Command_ACCEPT_CLOCKS:
		return l.acceptClocks()
	case command.Kind == wire.Command_FOLLOW_CLOCK:
		return l.followClock(command.Monitor)
	case command.Kind == wire.Command_PAUSE_WRITES:
		return l.pauseWrites(order)
	case command.Kind == wire.Command_RESUME_WRITES:
		return l.resumeWrites(order)
	}
	return l.control.Command(command)
}

// switchRules names newer rules in every round from the next on. It goes by the
// wardens alone, since an executor that was asked could veto an upgrade.
func (l *leader) switchRules(rules meta.Rules) error {
	switch {
	case rules < l.rules:
		return fmt.Errorf("the cell follows rules %d, and cannot go back to %d", l.rules, rules)
	case rules == l.rules:
		return nil
	}
	var lacking []string
	for _, id := range l.nodeIDs() {
		if l.census.AttestedRules(id) < rules {
			lacking = append(lacking, id)
		}
	}
	if len(lacking) > 0 {
		return fmt.Errorf("no warden attests rules %d for the running and installed programs of %s", rules, strings.Join(lacking, ", "))
	}
	if rules > l.rules+1 {
		return fmt.Errorf("the cell follows rules %d, and must first switch to %d", l.rules, l.rules+1)
	}
	l.env.Log().Info("switching the rules", "from", l.rules, "to", rules)
	l.rules = rules
	l.roundDue = true
	return nil
}

func (l *leader) nodeIDs() []string {
	ids := slices.Concat(l.cell.Monitors, l.cell.Gateways)
	for _, executor := range l.cell.Executors {
		ids = append(ids, executor.ID)
	}
	return ids
}

// describeRules adds the committed rules to a view, and how the members' programs stand to them.
func (l *leader) describeRules(view *wire.View) {
	attested := meta.Rules(math.MaxUint32)
	for _, member := range view.Members {
		attested = min(attested, l.census.AttestedRules(member.Id))
		if reason := member.Process.GetUnfit(); reason != "" {
			view.Alarms = append(view.Alarms, member.Id+" needs another release installed, and keeps its data: "+reason)
		}
	}
	if l.state.Round > 0 {
		view.Rules = l.state.Rules
		attested = min(attested, wire.RulesOf(l.state)+1) // no switch skips a version
	}
	view.AttestedRules = uint32(attested)
	l.describeOldGateways(view)
}
