package sim

import (
	"testing"
	"time"

	"ledgerline/internal/core/wire"
	"ledgerline/internal/fault"
)

// Seats that are busy vote in fits. That is just when one which lags can least afford the reads that they answer.
func TestASeatThatLagsIsSparedReadsWhileTheOthersVoteInFits(t *testing.T) {
	stage(t, func(c cast) {
		const span = 4 * time.Second
		laggard := c.seats[0]
		c.set(fault.Setting{Kind: fault.Lag, Span: 300 * time.Millisecond}, span, laggard)
		c.set(fault.Setting{Kind: fault.Lurch, Span: 50 * time.Millisecond}, span, c.seats[1])
		c.runUntil(c.now + time.Second)

		spared, answered := 0, 0
		c.intercept = func(from *process, m *wire.Message) *wire.Message {
			if m.GetSpared().GetExecutor() == laggard.ID {
				spared += len(m.GetSpared().Bundles)
			}
			for _, reply := range m.GetReplies().GetReplies() {
				if from.site == laggard && len(reply.CallsDigest) > 0 {
					answered++
				}
			}
			return m
		}
		c.runUntil(c.now + span - time.Second)
		if spared <= 3*answered {
			c.violate(Fair, "%v was spared %d bundles of reads, and had to answer %d", laggard, spared, answered)
		}
	})
}

// A seat that is sent only settled rounds takes its lag twice to stand in: once for those, and once for the rest.
func TestASeatThatLagsStandsInBeforeRequestsAreRefused(t *testing.T) {
	stage(t, func(c cast) {
		c.set(fault.Setting{Kind: fault.Lag, Span: 420 * time.Millisecond}, 4*time.Second, c.seats[0])
		c.runUntil(c.now + 1500*time.Millisecond)
		c.pauseSeat(c.seats[1])
		waited := c.longestWait(2 * time.Second)
		if waited >= 700*time.Millisecond {
			c.violate(Fair, "nothing was answered for %v", waited)
		}
	})
}
