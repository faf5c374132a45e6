package judge

import (
	"errors"
	"fmt"
	"slices"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// Command carries out an administrator's order, or says why not.
func (j *Judge) Command(c *wire.Command) error {
	if c.Kind == wire.Command_REVOKE {
		return j.revoke(c.Serial)
	}
	if c.Kind == wire.Command_CLEAR_QUARANTINE {
		if j.state.Quarantined == "" {
			return errors.New("no variant is quarantined")
		}
		j.orders.Quarantined = new("")
		return nil
	}
	if j.variantOf(c.Executor) == "" && (c.Kind != wire.Command_ROTATE || c.Executor != "") {
		return fmt.Errorf("the cell has no executor %q", c.Executor)
	}
	switch c.Kind {
	case wire.Command_EJECT:
		return j.ejectOnOrder(c.Executor)
	case wire.Command_REBUILD:
		return j.rebuildOnOrder(c.Executor)
	case wire.Command_TRUST:
		return j.trustOnOrder(c.Executor)
	case wire.Command_ROTATE:
		return j.rotateOnOrder(c.Executor)
	}
	return fmt.Errorf("unknown command %v", c.Kind)
}

// maxRevoked bounds a list that is part of every snapshot.
const maxRevoked = 10_000

func (j *Judge) revoke(serial string) error {
	switch {
	case slices.Contains(j.state.Revoked, serial) || slices.Contains(j.orders.Revoke, serial):
	case len(j.state.Revoked)+len(j.orders.Revoke) >= maxRevoked:
		return fmt.Errorf("the cell has revoked %d certificates, which is the most it can", maxRevoked)
	default:
		j.orders.Revoke = append(j.orders.Revoke, serial)
	}
	return nil
}

func (j *Judge) ejectOnOrder(executor string) error {
	if j.state.SeatOf(executor) < 0 {
		return fmt.Errorf("%s holds no seat", executor)
	}
	if err := j.checkReplaceable(executor); err != nil {
		return err
	}
	j.find(finding{Ejection: j.ejection(executor, wire.Ejection_OPERATOR, "ejected by an administrator")})
	return nil
}

func (j *Judge) rebuildOnOrder(executor string) error {
	process := j.census.Of(executor).Process
	switch {
	case process == nil:
		return fmt.Errorf("the warden of %s has not been heard from", executor)
	case !j.canSpare(executor):
		return fmt.Errorf("without %s, fewer than two variants hold the state to rebuild it from", executor)
	case j.keepsOldStore(executor):
		return fmt.Errorf("%s still has a store set aside from its last rebuild; try again when that is deleted", executor)
	case j.durable(executor) && j.variantIsHeldUp(executor):
		return fmt.Errorf("the rebuild of another copy of %s is held up; try again when it is over", j.variantOf(executor))
	}
	if err := j.checkReplaceable(executor); err != nil {
		return err
	}
	j.condemn(executor, process.Incarnation, wire.Ejection_OPERATOR, "rebuilt by an administrator")
	return nil
}

func (j *Judge) checkReplaceable(executor string) error {
	i := j.state.SeatOf(executor)
	switch {
	case i < 0 || i == wire.Understudy:
		return nil
	case j.seatsChanging():
		return errors.New("another seat is changing hands; try again")
	case j.othersVote(j.state.Seats, i) || j.successor(nil, j.state.Seats, i, "") != nil:
		return nil
	}
	return fmt.Errorf("no standby can replace %s, and the cell has no majority without it", executor)
}

// seatsChanging reports whether the committed seats are about to be out of date.
func (j *Judge) seatsChanging() bool {
	seated := func(e *wire.Ejection) bool { return j.state.SeatOf(e.Executor) >= 0 }
	return slices.ContainsFunc(j.proposed.GetEjections(), seated) ||
		slices.ContainsFunc(j.findings, func(f finding) bool { return !f.mild && seated(f.Ejection) })
}

// trustTicks is how long two variants have to rebuild a third. After that the operator
// may decide that one of them is a liar, which claims the state and serves nothing.
const trustTicks = 60 * node.Second

func (j *Judge) trustOnOrder(executor string) error {
	switch claiming := len(j.attestingVariants("")); {
	case claiming > 2 || claiming == 2 && j.now-j.threeHeldAt < trustTicks:
		return errors.New("two variants hold the state, so none needs to be trusted alone")
	case !j.durable(executor):
		return fmt.Errorf("%s does not hold the current state", executor)
	}
	j.orders.Trusted = new(executor)
	return nil
}

func (j *Judge) rotateOnOrder(executor string) error {
	switch {
	case j.voting() < wire.SeatCount || j.tenures[wire.Understudy] != nil:
		return errors.New("a rotation needs three seats voting, and no other under way")
	case executor != "" && j.state.SeatOf(executor) < 0:
		return fmt.Errorf("%s holds no seat", executor)
	}
	j.rotation.asked = executor
	if j.spareSuccessor(nil, j.seatToRotate()) == nil {
		j.rotation.asked = ""
		return errors.New("a rotation would take a variant's last ready standby")
	}
	j.rotation.dueAt = max(j.now, 1)
	return nil
}
