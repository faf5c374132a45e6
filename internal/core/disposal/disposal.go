// Package disposal is the rule by which a warden carries out directives and
// deletes stores. It obeys no single node: a directive counts once a majority of
// the monitors each report it, and a store may go once each of a majority shows
// signed statements that enough other copies would survive a power cut.
//
// It does no I/O, so that the simulator's wardens run the same rule.
package disposal

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// maxAge is how long after the warden's question a report's durability proofs count. A
// copy that was durable long ago may have lost its disk since.
const maxAge = 2 * time.Second

// Cell is what the warden knows by itself, from its layout and its keys.
type Cell struct {
	Monitors  []string
	Executors []Executor
	// Identify returns the node of this cell that a certificate names, if the cluster's authority vouches for it.
	Identify func(certificate []byte) (*node.Peer, error)
	// Formerly is Identify for what was signed long ago, perhaps with a key that has since been rotated.
	Formerly func(certificate []byte) (*node.Peer, error)
}

// Executor is an executor's place in the layout.
type Executor struct {
	ID, Variant, Machine string
	// FirstIncarnation is its first on that machine. An earlier one was left behind elsewhere.
	FirstIncarnation uint64
}

// Reports holds the latest report of each monitor. They are never merged: each is
// one moment of one log, so that whoever it shows as free of directives was so after the
// directive that it shows. Of any set of decommissioned stores, the last to be decommissioned
// is therefore deleted only on the word of copies outside the set.
type Reports map[string]*wire.DisposalReport

// Directive returns the highest incarnation and instance of an executor that a
// majority of the monitors say are decommissioned and terminated.
func (r Reports) Directive(cell *Cell, executor string) (decommissioned, terminated uint64) {
	var incarnations, instances []uint64
	for _, monitor := range cell.Monitors {
		directive := directiveIn(r[monitor], executor)
		incarnations = append(incarnations, directive.GetDecommissioned())
		instances = append(instances, directive.GetTerminated())
	}
	slices.Sort(incarnations)
	slices.Sort(instances)
	i := len(cell.Monitors) - cell.majority()
	return incarnations[i], instances[i]
}

func (c *Cell) majority() int { return len(c.Monitors)/2 + 1 }

// MayDelete reports whether the store of an executor's incarnation may be
// deleted. The clock that gives now is the one that gives Processes.AskedAt.
func (r Reports) MayDelete(cell *Cell, executor string, incarnation uint64, now time.Duration) bool {
	return r.mostAllow(cell, now, func(report *wire.DisposalReport) bool { return cell.allows(report, executor, incarnation) })
}

// MayDeleteInPlace is MayDelete for a store that cannot be set aside, so that its executor is down for as long as it stays.
//
// An outvoted store is kept in case a rotten copy and a liar outvoted it. Once no dissent is open, the certified history is not
// in doubt, and the store holds only what any copy does that has not rotted. So if three variants are durable without
// the suspects, a sound copy is among them, and the executor need not stay down for a pass of the audit.
func (r Reports) MayDeleteInPlace(cell *Cell, executor string, incarnation uint64, now time.Duration) bool {
	return r.mostAllow(cell, now, func(report *wire.DisposalReport) bool {
		if cell.allows(report, executor, incarnation) {
			return true
		}
		isSuspects := func(proof *wire.Evidence) bool {
			return slices.Contains(report.Suspects, proof.GetStatement().GetExecutor())
		}
		return slices.Contains(report.GetUndisputed(), executor) &&
			cell.isReplaced(report, slices.DeleteFunc(slices.Clone(report.DurabilityProofs), isSuspects), executor, incarnation)
	})
}

func (r Reports) mostAllow(cell *Cell, now time.Duration, allows func(*wire.DisposalReport) bool) bool {
	allowing := 0
	for _, monitor := range cell.Monitors {
		report := r[monitor]
		fresh := now-time.Duration(report.GetAskedAt()) <= maxAge
		if fresh && allows(report) {
			allowing++
		}
	}
	return allowing >= cell.majority()
}

// allows reports whether one monitor's report proves that a store is not needed.
func (c *Cell) allows(report *wire.DisposalReport, executor string, incarnation uint64) bool {
	directive := directiveIn(report, executor)
	// A store is kept in case it is the sound one, which it is not once replays have refuted it.
	kept := directive.GetKept() == incarnation && !directive.GetRefuted()
	return !kept && c.isReplaced(report, report.GetDurabilityProofs(), executor, incarnation)
}

// isReplaced reports whether a store is decommissioned, and some of a report's proofs show enough other copies.
func (c *Cell) isReplaced(report *wire.DisposalReport, proofs []*wire.Evidence, executor string, incarnation uint64) bool {
	directive := directiveIn(report, executor)
	decommissioned, known := c.executor(executor)
	if !known || directive.GetDecommissioned() < incarnation {
		return false
	}
	// Of three variants one may lie, which leaves two to rebuild from. If the liar
	// is known, two others are as good. It is not known while its witnesses are suspects.
	eligible := c.Executors
	needed := wire.SeatCount
	if directive.GetWrong() && directive.Decommissioned == incarnation && (directive.Kept == 0 || directive.Audited) {
		eligible = slices.DeleteFunc(slices.Clone(eligible), func(e Executor) bool { return e.Variant == decommissioned.Variant })
		needed--
	}
	var all []Executor
	for _, e := range c.Executors {
		proves := func(durability *wire.Evidence) bool { return c.proves(durability, e, report, directive.GetRound()) }
		if slices.ContainsFunc(proofs, proves) {
			all = append(all, e)
		}
	}
	if c.addsNothing(decommissioned, directive.GetUseless() && directive.Decommissioned == incarnation, all) {
		return true
	}
	durable := slices.DeleteFunc(all, func(e Executor) bool { return !slices.Contains(eligible, e) })
	machines := spread(durable, needed, nil)
	return machines > 0 && (machines >= spread(eligible, needed, nil) || outlastAnyMachine(durable, needed-1))
}

// addsNothing reports whether a store may go though a third variant gives no word, which a liar never need. Two variants must each
// have copies on two disks, so that a sound one outlasts a liar and a lost disk, or a liar and a rotten record.
//
// If the store's own variant is one of them, it is either a liar's or has been replaced. Otherwise it must be
// useless, and its variant must keep another: they could all be waiting for each other to be rebuilt.
//
// A layout may give a variant only one disk. All its copies then do for a store that has been replaced: the successor is
// newer and on the same machine. If that is a rotten copy's heir, the liar that helped could give the third word anyway.
func (c *Cell) addsNothing(decommissioned Executor, useless bool, durable []Executor) bool {
	oneMachine := !slices.ContainsFunc(c.Executors, func(e Executor) bool { return e.Machine != decommissioned.Machine })
	twice := map[string]bool{}
	for _, e := range durable {
		apart := func(other Executor) bool {
			return other.Variant == e.Variant && other != e && (oneMachine || other.Machine != e.Machine)
		}
		if slices.ContainsFunc(durable, apart) {
			twice[e.Variant] = true
		}
	}
	enough := maps.Clone(twice)
	for _, e := range durable {
		missing := func(other Executor) bool { return other.Variant == e.Variant && !slices.Contains(durable, other) }
		if !slices.ContainsFunc(c.Executors, missing) {
			enough[e.Variant] = true
		}
	}
	later := c.Executors[slices.Index(c.Executors, decommissioned)+1:]
	anotherStays := slices.ContainsFunc(later, func(e Executor) bool { return e.Variant == decommissioned.Variant })
	return len(enough) >= variantsNeeded && enough[decommissioned.Variant] || len(twice) >= variantsNeeded && useless && anotherStays
}

// outlastAnyMachine reports whether so many variants have a copy whichever machine is lost. That is all
// that one copy on each of several machines gives, and it does not wait for a machine whose stores are all decommissioned.
func outlastAnyMachine(copies []Executor, variants int) bool {
	for _, lost := range copies {
		left := slices.DeleteFunc(slices.Clone(copies), func(e Executor) bool { return e.Machine == lost.Machine })
		if spread(left, variants, nil) == 0 {
			return false
		}
	}
	return true
}

// proves reports whether a statement shows that an executor, which the report
// does not decommission, has a durable copy of the state after the given round.
func (c *Cell) proves(durability *wire.Evidence, e Executor, report *wire.DisposalReport, afterRound uint64) bool {
	s := durability.Statement
	if !s.IsDurability() || s.Executor != e.ID || s.HeldRound() <= afterRound {
		return false
	}
	if s.Incarnation < e.FirstIncarnation || s.Incarnation <= directiveIn(report, e.ID).GetDecommissioned() {
		return false
	}
	signer, err := c.Identify(durability.Certificate)
	return err == nil && signer.Kind == node.Executor && signer.Variant == e.Variant && signer.Signed(s)
}

// spread extends a choice of copies, each of another variant, to the number
// needed. It returns the most machines that they can be on, or 0 if there are too few.
func spread(copies []Executor, needed int, chosen []Executor) (most int) {
	if len(chosen) == needed {
		machines := map[string]bool{}
		for _, e := range chosen {
			machines[e.Machine] = true
		}
		return len(machines)
	}
	for i, e := range copies {
		taken := slices.ContainsFunc(chosen, func(other Executor) bool { return other.Variant == e.Variant })
		if !taken && most < needed {
			most = max(most, spread(copies[i+1:], needed, append(chosen, e)))
		}
	}
	return most
}

func (c *Cell) executor(id string) (Executor, bool) {
	i := slices.IndexFunc(c.Executors, func(e Executor) bool { return e.ID == id })
	if i < 0 {
		return Executor{}, false
	}
	return c.Executors[i], true
}

func directiveIn(report *wire.DisposalReport, executor string) *wire.Directive {
	for _, directive := range report.GetDirectives() {
		if directive.Id == executor {
			return directive
		}
	}
	return nil
}

// ErrOneIsAside is an obstacle to setting a store aside: an executor has room for one at most.
var ErrOneIsAside = errors.New("the store of an earlier incarnation is still set aside")

// Waiting words the reason for which a decommissioned executor is not rebuilt, for an
// operator. The obstacle says why its store cannot be set aside.
func Waiting(obstacle error) string {
	return fmt.Sprintf("%v, and too few other copies are durable to delete its store; "+
		"bring them back, or move its old data to another disk", obstacle)
}

// Kept is that reason for an executor whose directive keeps the store that it is to give up.
const Kept = "its store may be sound, and stays until the copies that outvoted it have been checked; " +
	"bring those back if they are down, or move its old data to another disk"
