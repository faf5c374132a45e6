package monitor

import (
	"errors"
	"fmt"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// maxPause is less than a gateway waits for the answer to a write.
const maxPause = 1500 * time.Millisecond

// pause is this cell's part in a backup of several cells at one moment (journal/one-cut.md).
//
// It lives only in one term's leader, and its end is confirmed only by the commit of a round that was
// proposed after the order to resume. All rounds from the cut to that one are then this leader's, so no
// write that follows the cut in the log, but for renewals and keepalives, was proposed before that order.
type pause struct {
	limit time.Duration
	stage pauseStage
	// order is answered when the round with this number is committed.
	order unanswered
	round uint64
	// beganAt is when the cut was proposed, and checkpoint is its number once it is committed.
	beganAt    node.Ticks
	checkpoint uint64
}

type pauseStage int

const (
	noPause pauseStage = iota
	// With pauseWanted, writes go on until a round can cut a checkpoint.
	pauseWanted
	// Writes wait while that round is being committed, and afterwards.
	pauseCutting
	pauseStanding
	// With pauseEnding, writes go on again, and the round that confirms the end is being committed.
	pauseEnding
)

// pauseWrites leaves the order to be answered later, unless it returns an error.
func (l *leader) pauseWrites(order unanswered) error {
	limit := time.Duration(order.command.LimitMs) * time.Millisecond
	switch {
	case limit == 0 || limit > maxPause:
		return fmt.Errorf("the limit of a pause must be from 1 to %d ms", maxPause.Milliseconds())
	case l.lacksMajority():
		return errors.New("the cell is not serving; see `ledgerline status`")
	case l.pause.stage != noPause || l.ticks < l.nextPauseAt:
		return errors.New("writes have just been paused for another backup")
	}
	l.pause = pause{stage: pauseWanted, limit: limit, order: order}
	l.control.Cut()
	return nil
}

// resumeWrites leaves the order to be answered later, unless it returns an error.
func (l *leader) resumeWrites(order unanswered) error {
	if l.pause.stage != pauseStanding || l.pause.checkpoint != order.command.Checkpoint {
		return errors.New("the pause of writes ran out, or the leader changed")
	}
	l.endPause()
	l.pause = pause{stage: pauseEnding, order: order, round: l.nextRound()}
	l.roundDue = true
	return nil
}

// endPause leaves writes at least as much time as the pause took, however often one is asked for.
func (l *leader) endPause() {
	l.gate.ResumeWrites()
	l.nextPauseAt = l.ticks + (l.ticks - l.pause.beganAt)
	l.pause = pause{}
}

// pauseAfter begins a pause that is wanted, if a round that has just been filled cuts a checkpoint.
func (l *leader) pauseAfter(number uint64, round *wire.Round) {
	if l.pause.stage != pauseWanted || !round.Control.GetCut() {
		return
	}
	l.gate.PauseWrites()
	l.pause.stage = pauseCutting
	l.pause.round = number
	l.pause.beganAt = l.ticks
}

// confirmPause answers the order that waited for a round's commit.
func (l *leader) confirmPause(committed *wire.Delivery) {
	if committed.Number != l.pause.round {
		return
	}
	order := l.pause.order
	if l.pause.stage == pauseEnding {
		l.pause = pause{}
		l.conclude(order.gateway, order.command, nil)
		return
	}
	l.pause.stage = pauseStanding
	l.pause.checkpoint = committed.Cuts
	outcome := &wire.Outcome{Id: order.command.Id, Checkpoint: committed.Cuts}
	l.env.Send(order.gateway, &wire.Message{Body: &wire.Message_Outcome{Outcome: outcome}})
}

// tickPause ends a pause at its limit, so that a backup which has died holds nothing up.
func (l *leader) tickPause() {
	if !l.gate.Paused() || (l.ticks-l.pause.beganAt).Duration() < l.pause.limit {
		return
	}
	l.env.Log().Warn("a backup's pause of writes ran out", "limit", l.pause.limit)
	if l.pause.stage == pauseCutting {
		l.conclude(l.pause.order.gateway, l.pause.order.command, errors.New("the pause of writes ran out before its checkpoint was committed"))
	}
	l.endPause()
}
