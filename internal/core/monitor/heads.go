package monitor

import (
	"slices"

	"ledgerline/internal/core/disposal"
	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// checkTicks is how long requests wait for the check of the log before they are refused.
const checkTicks = 5 * node.Tenth

// LastRound implements logcheck.Log.
func (l *leader) LastRound() uint64 { return l.state.Round }

// HashOf implements logcheck.Log.
func (l *leader) HashOf(round uint64) []byte {
	if round == l.state.Round {
		return l.state.Hash
	}
	if kept := l.past.round(round); kept != nil {
		return kept.Hash
	}
	for _, certificate := range l.state.Checkpoints {
		if certificate.Round == round {
			return certificate.Hash
		}
	}
	return nil
}

// Replaces implements logcheck.Log. A recovery that was to lose nothing has given up no round,
// so two variants can refute it until it has made one of its own.
func (l *leader) Replaces(head *wire.Head) bool {
	dated, _ := wire.SplitRoundSignature(head.Signature)
	return len(head.Signature) > 0 && dated < l.state.RecoveredAt && !l.state.EndsWithLosslessRecovery()
}

// Signed implements logcheck.Log. A signature from before a recovery proves nothing, since a liar may have hidden that round.
func (l *leader) Signed(head *wire.Head) bool {
	recoveredAt, signature := wire.SplitRoundSignature(head.Signature)
	if recoveredAt < l.state.RecoveredAt {
		return false
	}
	signed := wire.SignedRound(recoveredAt, head.Round, head.Hash)
	signers := []*node.Peer{l.env.Self()}
	for _, id := range l.peers() {
		signers = append(signers, l.census.Of(id).Peer)
	}
	return slices.ContainsFunc(signers, func(p *node.Peer) bool { return p != nil && p.Key.Verify(signed, signature) })
}

func (l *leader) askForHeads() {
	request := &wire.Message{Body: &wire.Message_HeadRequest{HeadRequest: l.check.Request()}}
	for _, executor := range l.cell.Executors {
		l.env.Send(executor.ID, request)
	}
}

func (l *leader) tickCheck() {
	if !l.check.Passed() {
		l.hearWardens()
	}
	l.check.Tick(l.state.Seats[:wire.SeatCount])
	if l.ticks%idleTicks == 0 {
		l.askForHeads()
	}
	if l.refusing() && l.ticks%(10*node.Second) == checkTicks {
		l.env.Log().Error(l.whyRefusing())
	}
}

// refusing reports whether the log is in too much doubt for requests to wait.
func (l *leader) refusing() bool {
	return l.check.Refuted() || (!l.check.Passed() || l.awaitsClocks() || l.awaitedNotes() != nil) && l.ticks >= checkTicks
}

func (l *leader) whyRefusing() string {
	if !l.check.Passed() {
		return l.check.Alarm(l.state.Round)
	}
	if awaited := l.awaitedNotes(); awaited != nil {
		return "the cell is new, and waits for the wardens of " + l.describe(awaited...) + " to note that it begins: let each write in its machine's folder"
	}
	return "no two monitors' clocks agree, so the cell cannot tell which numbers it may have given out before its recovery or admission. " +
		"Requests are refused: set the wrong clock, bring back the absent monitor, or name the one whose clock is right with `ledgerline accept-clocks MONITOR`"
}

// hearWardens tells the check why executors are silent. A warden that finds a store ahead of the log keeps that executor as a witness.
func (l *leader) hearWardens() {
	for _, executor := range l.cell.Executors {
		process := l.census.Of(executor.ID).Process
		waits := process.GetWaiting() != "" && process.GetWaiting() != disposal.Ahead
		l.check.Excuse(executor.ID, waits && process.Incarnation == l.state.DirectiveOf(executor.ID).GetDecommissioned())
		isAhead := process.GetWaiting() == disposal.Ahead
		l.check.NoteFailing(executor.ID, process != nil && !isAhead && (process.Pid == 0 || process.Exited != 0))
	}
}
