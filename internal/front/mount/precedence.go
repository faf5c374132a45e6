package mount

import (
	"context"
	"errors"
	"math/rand/v2"
	"time"

	"ledgerline/meta"
)

// This file lets a slow save succeed beside quick ones. One that has lost twice puts up a sign, for which the others wait.
// That only orders the tries: each is still refused if the file has changed.

const (
	// lossesBeforeSign is how many tries a save loses before it asks to go first.
	lossesBeforeSign = 2
	// slowestSave, in bytes a second, bounds the wait for another mount's save, beyond Patience.
	slowestSave = 1 << 20
	// signPoll bounds the rest between two looks at its sign.
	signPoll = 20 * time.Millisecond
)

// precedence is one save's place among those of other mounts.
type precedence struct {
	// deadline is when it stops waiting for them.
	deadline time.Time
	// isFirst says that its own sign is up.
	isFirst bool
}

func newPrecedence(size int64) *precedence {
	return &precedence{deadline: time.Now().Add(Patience + time.Duration(size/slowestSave)*time.Second)}
}

// awaitPrecedence comes before each try of a save, which lasts as long as ctx. It fails only if the cell does not answer. It needs the work lock.
func (fs *filesystem) awaitPrecedence(ctx context.Context, p *precedence, h *handle, losses int) error {
	if p.isFirst || losses == 0 && h.node.stored().Size == 0 { // a new file is spared the question
		return nil
	}
	for ; time.Now().Before(p.deadline); time.Sleep(rand.N(signPoll)) {
		mustWait, err := fs.sees(h, signOfSaving, meta.Shared)
		if err == nil && !mustWait && losses >= lossesBeforeSign {
			err = fs.putUp(ctx, h, signOfSaving, meta.Exclusive) // only a writer can, so no reader can delay a save
			p.isFirst = err == nil
		}
		if errors.Is(err, meta.Conflict) {
			mustWait, err = fs.sees(h, signOfSaving, meta.Shared)
		}
		if isRefusal(err) {
			return err
		}
		if !mustWait {
			break
		}
	}
	return nil
}
