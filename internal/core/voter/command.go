package voter

import (
	"errors"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// command is an administrator's order that awaits its outcome.
type command struct {
	id       uint64
	deadline node.Ticks
	done     func(error)
}

// Command passes an administrator's order to the leader, and calls done once.
func (v *Voter) Command(order *wire.Command, done func(error)) {
	if v.leader == "" {
		done(meta.NoMajority)
		return
	}
	v.nextID++
	v.commands = append(v.commands, command{id: v.nextID, deadline: v.ticks + boxTicks, done: done})
	order.Id = v.nextID
	v.env.Send(v.leader, &wire.Message{Body: &wire.Message_Command{Command: order}})
}

func (v *Voter) concluded(outcome *wire.Outcome) {
	i := slices.IndexFunc(v.commands, func(c command) bool { return c.id == outcome.Id })
	if i < 0 {
		return
	}
	done := v.commands[i].done
	v.commands = slices.Delete(v.commands, i, i+1)
	if outcome.Error != "" {
		done(errors.New(outcome.Error))
	} else {
		done(nil)
	}
}

func (v *Voter) expireCommands() {
	v.commands = slices.DeleteFunc(v.commands, func(c command) bool {
		if v.ticks < c.deadline {
			return false
		}
		c.done(meta.OutcomeUnknown)
		return true
	})
}
