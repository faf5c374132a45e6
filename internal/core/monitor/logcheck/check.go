// Package logcheck compares a leader's log with the rounds that the executors hold.
//
// While at most one disk is lost or rolled back, Raft and the monitors' admission
// elect only a log that has every committed round. This package is for the faults
// beyond that, after which the cell may stop but must answer nothing stale and
// destroy nothing. Executors have no say in who leads: they can only show that
// the log which won lacks a round. That takes a monitor's signature on the
// round or, since the signer's key may be gone with its disk, two variants.
package logcheck

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// A confirmed round is in the journals of two seats, of different variants. The
// fewer answers rule such a pair out, the longer a leader waits for more. It
// gives up only on a silence that one dead machine and a liar explain, since those
// must not stop the cell. For any other it waits for ever, or for an operator.
const (
	// seatsTicks is the wait once two of the log's seats have confirmed it. A lost
	// round may have replaced those seats, and their successors need time to link.
	seatsTicks = node.Second
	// anyTicks is the wait once any two variants have.
	anyTicks = 10 * node.Second
)

// Log is the leader's committed log.
type Log interface {
	// LastRound is the number of the last round.
	LastRound() uint64
	// HashOf returns a round's hash, or nil if it is no longer kept.
	HashOf(round uint64) []byte
	// Signed reports whether one of the monitors has signed a head.
	Signed(*wire.Head) bool
	// Replaces reports whether a head says that it is from before the recovery which began this log.
	Replaces(*wire.Head) bool
}

// Check is one leader's comparison. It is a state machine without I/O.
type Check struct {
	cell *node.Cell
	// machine is the leader's own, which is not dead.
	machine string
	// nonce keeps out answers that were given before this leader's election.
	nonce uint64
	ticks node.Ticks
	// verdicts has each executor's latest. Silence does not take one back.
	verdicts map[string]verdict
	// answered has those that have answered the last request. Checking a signature
	// takes the leader's time, so nobody is heard twice.
	answered map[string]bool
	// excused has those that can hold no round which the log lacks.
	excused map[string]bool
	// failing has those that their wardens cannot keep running.
	failing map[string]bool
	// proven has the monitors that say so of themselves.
	proven map[string]bool
	// electors has those of them that voted for this leader.
	electors map[string]bool
	// vouched is set if an operator has already given the word that Waive asks for.
	vouched bool
	// belied is set once the log has been refuted. Such a word was then false, whoever repeats it.
	belied bool
	// waited is set once enough has been heard to begin, and stays set.
	waited bool
	// onAWord is set if only an operator's word ended the wait.
	onAWord bool
	// refuted is set while the verdicts show that the log is stale.
	refuted bool
}

type verdict int

const (
	silent verdict = iota
	confirms
	// An executor that claims a round which the log lacks may be lying; one that proves it is not.
	claims
	proves
)

// New returns a check that has heard nothing. The nonce must be random.
func New(cell *node.Cell, leader string, nonce uint64) *Check {
	return &Check{
		cell: cell, machine: cell.MonitorMachines[leader], nonce: nonce,
		verdicts: map[string]verdict{}, answered: map[string]bool{}, proven: map[string]bool{}, excused: map[string]bool{},
		electors: map[string]bool{}, failing: map[string]bool{},
	}
}

// Request is what every executor must be sent, again and again.
func (c *Check) Request() *wire.HeadRequest {
	clear(c.answered)
	return &wire.HeadRequest{Nonce: c.nonce}
}

// Passed reports whether the leader may propose rounds and judge executors.
func (c *Check) Passed() bool { return c.waited && !c.refuted }

// Refuted reports whether executors are known to hold rounds that the log lacks.
func (c *Check) Refuted() bool { return c.refuted }

// HearMonitor takes a monitor's word on whether it is proven, the leader's own
// included. A majority that are have forgotten nothing, so there is no need to wait.
func (c *Check) HearMonitor(monitor string, proven bool) {
	if c.waited || !proven {
		return
	}
	c.proven[monitor] = true
	c.waited = 2*len(c.proven) > len(c.cell.Monitors)
}

// HearProvenElector takes a proven monitor that voted for this leader, whose log therefore has all that the
// monitor helped to commit. Enough of them to meet every majority spare the wait. Of four monitors, two are.
func (c *Check) HearProvenElector(monitor string) {
	c.electors[monitor] = true
	c.waited = c.waited || 2*len(c.electors) >= len(c.cell.Monitors)
}

// HearExecutor compares an executor's head with the log.
func (c *Check) HearExecutor(executor string, head *wire.Head, log Log) {
	if head.Nonce != c.nonce || c.answered[executor] {
		return
	}
	c.answered[executor] = true
	c.verdicts[executor] = weigh(head, log)
	c.refuted = c.variants(proves) > 0 || c.variants(claims) >= 2
	c.belied = c.belied || c.refuted
	c.waited = c.waited || c.variants(silent, claims, proves) < 2
}

// weigh gives the benefit of the doubt to a head that is older than all that is kept. One from before a recovery is older than all
// of this log. Its rounds were given up, so it makes no claim that a liar could second, and its warden keeps a store that has them.
func weigh(head *wire.Head, log Log) verdict {
	hash := log.HashOf(head.Round)
	forked := head.Round > 0 && hash != nil && !bytes.Equal(hash, head.Hash)
	switch {
	case head.Round <= log.LastRound() && !forked, log.Replaces(head):
		return confirms
	case log.Signed(head):
		return proves
	}
	return claims
}

// Tick ends the wait for silent executors when its time has come.
func (c *Check) Tick(seats []*wire.Seat) {
	if c.waited || c.refuted {
		return
	}
	confirming := 0
	for _, seat := range seats {
		if c.verdicts[seat.Executor] == confirms {
			confirming++
		}
	}
	// The wait begins when executors are first heard, however late they start.
	if c.variants(confirms) >= 2 {
		c.ticks++
	}
	due := c.ticks >= anyTicks || c.ticks >= seatsTicks && confirming >= 2
	c.waited = due && (c.vouched && !c.belied || c.explained())
	c.onAWord = c.waited && !c.explained()
}

// RestsOnAWord reports whether the log passed on an operator's word, and lacks rounds if that was false.
func (c *Check) RestsOnAWord() bool { return c.onAWord }

// Excuse says whether an executor is still the incarnation that this log has decommissioned. It was sent
// no later round, and stays down until a leader lets its store go, so its silence needs no explanation.
func (c *Check) Excuse(executor string, excused bool) { c.excused[executor] = excused }

// NoteFailing says whether an executor's warden has failed to start it, or has seen it end.
func (c *Check) NoteFailing(executor string, failing bool) { c.failing[executor] = failing }

// mayBeDead is false on the leader's own machine, unless the executor has had its time and cannot start, as on a spoilt disk.
func (c *Check) mayBeDead(e node.Member) bool {
	return e.Machine != c.machine || c.outlastsOwnMachine() && c.failing[e.ID] && c.verdicts[e.ID] == silent && c.ticks >= anyTicks
}

// outlastsOwnMachine reports whether the cell could serve without the leader's machine. If not, that may hold every seat.
func (c *Check) outlastsOwnMachine() bool {
	elsewhere := slices.DeleteFunc(slices.Clone(c.cell.Monitors), func(m string) bool { return c.cell.MonitorMachines[m] == c.machine })
	return 2*len(elsewhere) > len(c.cell.Monitors)
}

// Vouch lets the wait end in its time, whoever is silent. It is for when an operator has just admitted a monitor.
func (c *Check) Vouch() { c.vouched = true }

// explained reports whether all who have not confirmed the log are of one variant, or on one machine that may be dead.
func (c *Check) explained() bool {
	doubters := slices.DeleteFunc(slices.Clone(c.cell.Executors), func(e node.Member) bool {
		return c.verdicts[e.ID] == confirms || c.verdicts[e.ID] == silent && c.excused[e.ID]
	})
	for _, dead := range doubters {
		rest := slices.DeleteFunc(slices.Clone(doubters), func(e node.Member) bool { return e.Machine == dead.Machine && c.mayBeDead(e) })
		if !slices.ContainsFunc(rest, func(e node.Member) bool { return e.Variant != rest[0].Variant }) {
			return true
		}
	}
	return len(doubters) == 0
}

// Waive ends the wait on an operator's word that at most one monitor's disk was lost or rolled
// back. It reports whether it did, which it does only once waiting longer would not.
func (c *Check) Waive() bool {
	if !c.stuck() {
		return false
	}
	c.waited = true
	c.onAWord = true
	return true
}

func (c *Check) stuck() bool {
	return !c.waited && !c.refuted && c.ticks >= seatsTicks && !c.explained()
}

// Alarm says why the check has not passed, and what to do.
func (c *Check) Alarm(lastRound uint64) string {
	if c.refuted {
		return fmt.Sprintf("the monitors' log, which ends at round %d, is stale: %s hold rounds that it lacks. "+
			"Requests are refused and nothing is deleted. Stop the cell and run `ledgerline recover`", lastRound, c.list(claims, proves))
	}
	alarm := "most monitors have restarted, so their log is being compared with the executors' rounds: waiting for " + c.list(silent, claims)
	if c.stuck() {
		alarm += ". If at most one monitor's disk was lost or rolled back, `ledgerline admit` goes on without them"
	}
	return alarm
}

// variants counts those that have an executor with one of some verdicts.
func (c *Check) variants(wanted ...verdict) int {
	var found []string
	for _, member := range c.cell.Executors {
		if slices.Contains(wanted, c.verdicts[member.ID]) && !slices.Contains(found, member.Variant) {
			found = append(found, member.Variant)
		}
	}
	return len(found)
}

func (c *Check) list(wanted ...verdict) string {
	var found []string
	for _, member := range c.cell.Executors {
		if slices.Contains(wanted, c.verdicts[member.ID]) {
			found = append(found, member.ID)
		}
	}
	return strings.Join(found, ", ")
}
