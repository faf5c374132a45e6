package disposal

import (
	"cmp"
	"fmt"
	"slices"
)

// variantsNeeded is how many variants it takes to answer a client, or to rebuild a copy.
const variantsNeeded = 2

// Copy is one executor's store, as the leader sees it.
type Copy struct {
	ID, Variant, Machine string
	// Durable is set if it is current, would survive a power cut, and is not about to be decommissioned.
	Durable bool
}

// Pool is the copies of all a cell's executors.
type Pool []Copy

// CheckSpare says why a copy that may be good must not be given up on an order or
// for a rotation. It must stay if, with one variant lying and one machine or one store lost,
// it could be all that keeps two honest variants alive. A copy that is down is held to
// this too, since it may return.
//
// A pool can be so small that this holds of a copy even when nothing is amiss. It
// may then rebuild one at a time, or it could rebuild none.
func (p Pool) CheckSpare(id string) error {
	going, others := p.split(id)
	staying := slices.DeleteFunc(slices.Clone(others), func(c Copy) bool { return !c.Durable })
	if len(staying) == len(others) {
		return nil
	}
	// The loss of a machine does not stand for that of each store on it. It would
	// take this copy too, whereas a neighbour's damaged store would leave it needed.
	return cmp.Or(p.checkLosses(going, staying, p.diskOf), p.checkLosses(going, staying, folderOf))
}

// checkLosses tries each liar with each loss. Copies for which diskOf gives one name are lost together.
func (p Pool) checkLosses(going Copy, staying Pool, diskOf func(Copy) string) error {
	for _, liar := range p {
		for _, lost := range p {
			disk := diskOf(lost)
			left := slices.DeleteFunc(slices.Clone(staying), func(c Copy) bool { return c.Variant == liar.Variant || diskOf(c) == disk })
			helps := going.Variant != liar.Variant && diskOf(going) != disk && !left.has(going.Variant)
			if helps && left.variants() < variantsNeeded {
				return fmt.Errorf("the cell would need %s if variant %s lied and %s were lost; try again when the other copies are back", going.ID, liar.Variant, disk)
			}
		}
	}
	return nil
}

// CheckDistrusted is CheckSpare for a copy whose variant an operator takes for the liar.
// Such a copy is worth nothing, and what its variant claims does not matter. Every
// other variant must have a copy, so that two are never given up in this way.
func (p Pool) CheckDistrusted(id string) error {
	going, others := p.split(id)
	staying := slices.DeleteFunc(slices.Clone(others), func(c Copy) bool { return !c.Durable })
	for _, other := range others {
		if other.Variant != going.Variant && !staying.has(other.Variant) {
			return fmt.Errorf("variant %s has no durable copy, so %s cannot be distrusted as well", other.Variant, going.Variant)
		}
	}
	return nil
}

// split requires the pool to hold the copy.
func (p Pool) split(id string) (named Copy, others Pool) {
	i := slices.IndexFunc(p, func(c Copy) bool { return c.ID == id })
	return p[i], slices.Concat(p[:i], p[i+1:])
}

// diskOf names what is lost with a copy: its machine, or its own folder if the pool has one machine.
func (p Pool) diskOf(c Copy) string {
	spread := slices.ContainsFunc(p, func(other Copy) bool { return other.Machine != c.Machine })
	if spread {
		return "machine " + c.Machine
	}
	return folderOf(c)
}

func folderOf(c Copy) string { return "the folder of " + c.ID }

func (p Pool) has(variant string) bool {
	return slices.ContainsFunc(p, func(c Copy) bool { return c.Variant == variant })
}

func (p Pool) variants() (count int) {
	for i, c := range p {
		if !p[:i].has(c.Variant) {
			count++
		}
	}
	return count
}
