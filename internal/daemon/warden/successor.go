package warden

import (
	"context"
	"time"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

const (
	// A view that is older than leaderSilence may be the last of a cell that has stopped, and needs every node.
	leaderSilence  = 300 * time.Millisecond
	successorCheck = 20 * time.Millisecond
)

// awaitSuccessor puts off an executor's next instance, whose opening of its store would slow the one that takes its seat.
func (sv *supervisor) awaitSuccessor(ctx context.Context) {
	if sv.node.Kind != node.Executor {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, wire.SuccessorsSecond)
	defer cancel()
	for sv.group.shownView.Load().within(leaderSilence).DelaysRestart(sv.node.ID, sv.read().instance) {
		select {
		case <-time.After(successorCheck):
		case <-ctx.Done():
			return
		}
	}
}
