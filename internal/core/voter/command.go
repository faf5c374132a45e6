package voter

import (
	"errors"
	"slices"
	"strings"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// command is an administrator's order that awaits its outcome.
type command struct {
	id       uint64
	deadline node.Ticks
	// awaited counts the monitors that have yet to answer. One that accepts is enough.
	awaited int
	// refusals are the reasons of those that have answered.
	refusals []string
	done     func(*wire.Outcome, error)
}

// Command passes an administrator's order to the monitors that it is for, and calls done once.
func (v *Voter) Command(order *wire.Command, done func(error)) {
	v.Ask(order, func(_ *wire.Outcome, err error) { done(err) })
}

// Ask is Command for an order whose outcome says more than that it was accepted.
func (v *Voter) Ask(order *wire.Command, done func(*wire.Outcome, error)) {
	monitors, err := v.addressees(order.Kind)
	if err != nil {
		done(nil, err)
		return
	}
	v.nextID++
	v.commands = append(v.commands, command{id: v.nextID, deadline: v.ticks + boxTicks, awaited: len(monitors), done: done})
	order.Id = v.nextID
	for _, monitor := range monitors {
		v.env.Send(monitor, &wire.Message{Body: &wire.Message_Command{Command: order}})
	}
}

// addressees returns the leader, or for an admission without one the monitors that say that they have none.
func (v *Voter) addressees(kind wire.Command_Kind) (monitors []string, err error) {
	if kind != wire.Command_ADMIT {
		if v.leader == "" {
			return nil, meta.NoMajority
		}
		return []string{v.leader}, nil
	}
	if view, _, fresh := v.View(); fresh {
		return []string{view.Leader}, nil // it may be waiting for executors
	}
	for _, a := range v.standingAlarms() {
		monitors = append(monitors, a.monitor)
	}
	if monitors == nil {
		return nil, errors.New("no monitor says that it is waiting")
	}
	return monitors, nil
}

func (v *Voter) concluded(outcome *wire.Outcome) {
	i := slices.IndexFunc(v.commands, func(c command) bool { return c.id == outcome.Id })
	if i < 0 {
		return
	}
	v.commands[i].awaited--
	v.commands[i].refusals = append(v.commands[i].refusals, outcome.Error)
	if outcome.Error != "" && v.commands[i].awaited > 0 {
		return
	}
	done, refusals := v.commands[i].done, v.commands[i].refusals
	v.commands = slices.Delete(v.commands, i, i+1)
	if outcome.Error != "" {
		done(nil, errors.New(strings.Join(slices.Compact(refusals), "; ")))
	} else {
		done(outcome, nil)
	}
}

func (v *Voter) expireCommands() {
	v.commands = slices.DeleteFunc(v.commands, func(c command) bool {
		if v.ticks < c.deadline {
			return false
		}
		c.done(nil, meta.OutcomeUnknown)
		return true
	})
}
