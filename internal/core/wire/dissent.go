package wire

import "slices"

// Outvoted reports whether the executor gave another answer. Otherwise it left without giving any.
func (d *Dissent) Outvoted() bool { return len(d.Answer) > 0 }

// Dissenters lists those that contradict the seats: the outvoted executor, and then the replayers.
func (d *Dissent) Dissenters() (executors []string) {
	if d.Outvoted() {
		executors = append(executors, d.Executor)
	}
	for _, check := range d.Checks {
		if check.Contradicts() {
			executors = append(executors, check.Executor)
		}
	}
	return executors
}

// CheckOf returns the replay that an executor was asked for, or nil.
func (d *Dissent) CheckOf(executor string) *Dissent_Check {
	for _, check := range d.Checks {
		if check.Executor == executor {
			return check
		}
	}
	return nil
}

// Lapsed reports whether a dissent's replays are over, and none has contradicted the certified history.
func (d *Dissent) Lapsed() bool {
	return !slices.ContainsFunc(d.Checks, func(c *Dissent_Check) bool { return c.Pending() || c.Contradicts() })
}

// Reopened reports whether a copy that was recalled is making its replay.
func (d *Dissent) Reopened() bool {
	return slices.ContainsFunc(d.Checks, func(c *Dissent_Check) bool { return c.Pending() && c.Recalls > 0 })
}

// Pending reports whether a check, which may be nil, awaits its replay.
func (c *Dissent_Check) Pending() bool { return c != nil && c.Outcome == Dissent_Check_PENDING }

// Contradicts reports whether a check, which may be nil, has found another history than the certified one.
func (c *Dissent_Check) Contradicts() bool {
	return c.GetOutcome() == Dissent_Check_BACKS || c.GetOutcome() == Dissent_Check_DIFFERS
}

// Member returns a node of the view, which may be nil; or nil.
func (v *View) Member(id string) *Member {
	for _, m := range v.GetMembers() {
		if m.Id == id {
			return m
		}
	}
	return nil
}

// BaseOf returns the checkpoint from which an executor's replay starts, or goes on after a leap.
func (d *Dissent) BaseOf(executor string) uint64 {
	return max(d.Base, d.CheckOf(executor).GetReached())
}
