package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// maxWaitingOrders bounds those that wait for one entry.
const maxWaitingOrders = 64

// WaitingOrders is the number that the next entry will record. They are accepted only once it is committed.
func (c *Control) WaitingOrders() int { return len(c.next.Orders) }

// Command carries out an administrator's order, or says why not.
func (c *Control) Command(command *wire.Command) error {
	if command.Kind == wire.Command_REVOKE {
		return c.revoke(command)
	}
	if command.Kind == wire.Command_CLEAR_QUARANTINE {
		if c.state.Quarantined == "" {
			return errors.New("no variant is quarantined")
		}
		c.next.Quarantined = new("")
		return nil
	}
	// A dissent outlasts the removal of its executor.
	overrules := command.Kind == wire.Command_REBUILD && command.Distrust && len(c.unresolved(command.Executor)) > 0
	if c.Judge.VariantOf(command.Executor) == "" && !overrules && (command.Kind != wire.Command_ROTATE || command.Executor != "") {
		return fmt.Errorf("the cell has no executor %q", command.Executor)
	}
	if command.Kind == wire.Command_TRUST {
		return c.trustOnOrder(command.Executor)
	}
	if c.WaitingOrders() >= maxWaitingOrders {
		return errors.New("too many orders are waiting; try again")
	}
	executor := command.Executor
	if overrules {
		c.overrule(executor)
		return nil
	}
	var err error
	switch command.Kind {
	case wire.Command_EJECT:
		err = c.ejectOnOrder(executor)
	case wire.Command_REBUILD:
		err = c.rebuildOnOrder(executor, command.Distrust)
	case wire.Command_ROTATE:
		err = c.Seating.Rotate(executor)
		executor = c.Seating.Leaving()
	default:
		err = fmt.Errorf("unknown command %v", command.Kind)
	}
	if err == nil {
		c.record(command.Kind, executor)
	}
	return err
}

// unresolved returns the serials of an executor's dissents that wait for an operator.
func (c *Control) unresolved(executor string) (serials []uint64) {
	for _, d := range c.state.Dissents {
		if c.Certifier.AwaitsOperator(d) && d.Dissenters()[0] == executor {
			serials = append(serials, d.Serial)
		}
	}
	return serials
}

// overrule ends those dissents, so that the stores which made them go as any outvoted ones do. A store that
// the executor has got since is not meant. So the order names no incarnation, and is carried out by its commit.
func (c *Control) overrule(executor string) {
	c.next.Closed = append(c.next.Closed, c.unresolved(executor)...)
	c.next.Orders = append(c.next.Orders, &wire.Order{Kind: wire.Command_REBUILD, Executor: executor})
}

// record puts an order in the log, so that every later leader can tell if it has lapsed.
func (c *Control) record(kind wire.Command_Kind, executor string) {
	order := &wire.Order{Kind: kind, Executor: executor, Incarnation: c.census.Of(executor).Process.GetIncarnation()}
	place := c.state.SeatOf(executor)
	if place >= 0 {
		order.Epoch = c.state.Seats[place].Epoch
	}
	c.next.Orders = append(c.next.Orders, order)
}

// lapsedOrders words those that were accepted, and that nobody is carrying out.
func (c *Control) lapsedOrders() (alarms []string) {
	for _, order := range c.state.Orders {
		underWay := order.Executor == c.Seating.Leaving() || order.Executor == c.Judge.Proposed().GetRetire()
		if order.Kind != wire.Command_ROTATE || !underWay {
			alarms = append(alarms, fmt.Sprintf("the order to %s %s has lapsed, since a standby or the leader went away: give it again",
				strings.ToLower(order.Kind.String()), order.Executor))
		}
	}
	return alarms
}

func (c *Control) revoke(command *wire.Command) error {
	added, err := c.state.Revocations().Order(c.next.Revoke, command.Serial, command.IssuerName)
	if err != nil {
		// What has expired goes with the next entry, and takes no room.
		added, err = c.stillRevoked.Follow(c.state.StillRevoked()).Order(c.next.Revoke, command.Serial, command.IssuerName)
	}
	c.next.Revoke = append(c.next.Revoke, added...)
	return err
}

// Repeat adds entries that the list of revocations has had before, and so has rationed already.
func (c *Control) Repeat(entries []string) { c.next.Revoke = append(c.next.Revoke, entries...) }

func (c *Control) ejectOnOrder(executor string) error {
	if c.state.SeatOf(executor) < 0 {
		return fmt.Errorf("%s holds no seat", executor)
	}
	if err := c.Seating.CheckReplaceable(executor); err != nil {
		return err
	}
	c.Judge.Find(c.Judge.Ejection(executor, wire.Ejection_OPERATOR, "ejected by an administrator"))
	return nil
}

func (c *Control) rebuildOnOrder(executor string, distrusted bool) error {
	process := c.census.Of(executor).Process
	if process == nil {
		return fmt.Errorf("the warden of %s has not been heard from", executor)
	}
	if c.state.Frozen(executor) {
		return fmt.Errorf("%s may hold records that the other copies have lost: wait for the replays, and if an alarm "+
			"then says that a dissent is unresolved, choose a side as docs/operating/ALERTS.md says", executor)
	}
	// The order may have been meant for the store that an alarm named a moment ago.
	if distrusted && slices.ContainsFunc(c.state.Dissents, func(d *wire.Dissent) bool { return d.Executor == executor && d.Outvoted() && d.Reopened() }) {
		return fmt.Errorf("a copy is replaying the dissent of %s, and may settle it: look at the status again when it has finished", executor)
	}
	err := cmp.Or(c.Judge.CheckGivingUp(executor, distrusted), c.Seating.CheckReplaceable(executor))
	if err != nil {
		return err
	}
	c.Judge.Decommission(executor, process.Incarnation, wire.Ejection_OPERATOR, "rebuilt by an administrator")
	return nil
}

// trustTicks is how long two variants have to rebuild a third. After that the operator
// may decide that one of them is a liar, which claims the state and serves nothing.
const trustTicks = 60 * node.Second

func (c *Control) trustOnOrder(executor string) error {
	switch claiming := len(c.Judge.AttestingVariants("")); {
	case claiming > 2 || claiming == 2 && c.Judge.Now()-c.threeHeldAt < trustTicks:
		return errors.New("two variants hold the state, so none needs to be trusted alone")
	case c.state.Frozen(executor):
		return fmt.Errorf("%s contradicts the certified history, so no copy can be made from it: choose a side first, as docs/operating/ALERTS.md says", executor)
	case !c.Judge.Durable(executor):
		return fmt.Errorf("%s does not hold the current state", executor)
	}
	c.next.Trusted = new(executor)
	return nil
}
