package certify

import (
	"slices"
	"time"

	"ledgerline/internal/core/wire"
)

// A dissenter is right only if all that contradict it are one rotten copy and one liar's. The same two would have to
// explain every other contradiction of its variant. So those add up, and can settle a dissent that no copy can replay.

// contradictionMemory is how long an ejection counts in that sum. Two copies do not rot within it.
const contradictionMemory = 10 * time.Minute

// isDiscredited reports whether all who uphold a dissent are of one variant, and the liar or the rotten copy must be of that.
// What speaks against a copy that agreed with the seats does not count: it may be the rotten one, whose sound fellow dissents.
func (c *Certifier) isDiscredited(d *wire.Dissent) bool {
	variant := c.soleDissenter(d)
	if variant == "" {
		return false
	}
	var copies []string
	for _, member := range c.cell.Executors {
		if member.Variant == variant && !slices.Contains(agreeing(d), member.ID) {
			copies = append(copies, member.ID)
		}
	}
	refuted := slices.ContainsFunc(copies, func(executor string) bool { return c.state.DirectiveOf(executor).GetRefuted() })
	outweighed := slices.ContainsFunc(c.recentlyWrong(copies), (*wire.Ejection).GetRefuted) ||
		c.corroborated(slices.Concat(agreeing(d), c.opponents(copies)))
	return refuted || outweighed && c.standsAlone(variant)
}

// standsAlone reports whether no other variant disputes a write or a store. If one does, the copies that agree may all have taken one false write.
func (c *Certifier) standsAlone(variant string) bool {
	another := slices.ContainsFunc(c.state.Dissents, func(d *wire.Dissent) bool { return d.NeedsProof && c.soleDissenter(d) != variant })
	return variant != "" && !another && !c.state.HasTie()
}

// soleDissenter returns the variant of those that uphold a dissent, or "" unless that is just one.
func (c *Certifier) soleDissenter(d *wire.Dissent) string {
	against := c.against(d)
	if len(against) != 1 {
		return ""
	}
	return against[0]
}

// opponents lists the executors that have lately given another answer than one of some copies of a variant.
func (c *Certifier) opponents(copies []string) (executors []string) {
	isOne := func(executor string) bool { return slices.Contains(copies, executor) }
	for _, d := range c.state.Dissents {
		if !d.MayBeRead && c.soleDissenter(d) != "" && slices.ContainsFunc(d.Dissenters(), isOne) {
			executors = append(executors, agreeing(d)...)
		}
	}
	for _, e := range c.recentlyWrong(copies) {
		for _, item := range e.Evidence {
			if item.Statement.Executor != e.Executor {
				executors = append(executors, item.Statement.Executor)
			}
		}
	}
	return executors
}

func (c *Certifier) recentlyWrong(copies []string) (ejections []*wire.Ejection) {
	for _, e := range c.state.Ejections {
		if slices.Contains(copies, e.Executor) && e.Reason == wire.Ejection_WRONG && time.Duration(c.state.WallTime-e.WallTime) < contradictionMemory {
			ejections = append(ejections, e)
		}
	}
	return ejections
}
