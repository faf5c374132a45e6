package blob

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

// announceTime is how long a reader waits for a store that takes no writes.
const announceTime = 5 * time.Second

// otherCellsPatience is how long a cell that is down delays an opening. Only tests change it.
var otherCellsPatience = time.Second

// announce leaves a trace of each cell's history, so that a clone is noticed before it has saved anything, and
// each cell by its own clock. A store that is full or read-only must still be read and collected, so it may refuse them.
func (s *Store) announce(ctx context.Context) error {
	asking, stop := context.WithCancel(ctx)
	defer stop()
	stopSoon := sync.OnceFunc(func() { time.AfterFunc(otherCellsPatience, stop) })
	failures := make([]error, len(s.client.Cells()))
	var cells sync.WaitGroup
	for cell := range failures {
		cells.Go(func() {
			now, err := askPresent(asking, s.client, cell)
			if err != nil {
				failures[cell] = err
				return
			}
			stopSoon()
			ctx, cancel := context.WithTimeout(ctx, announceTime)
			defer cancel()
			now.kind = opened
			_ = s.putEmpty(ctx, now.newName(s.cluster))
		})
	}
	cells.Wait()
	if slices.Contains(failures, nil) {
		return nil
	}
	return failures[0]
}

// announceCopy is for a cluster that may be a copy, in a store that its original may use. It leaves
// its own traces, and one for the original, which may not have opened the store since they parted.
func (s *Store) announceCopy(ctx context.Context, cells []*cell) error {
	for _, k := range cells {
		now, err := askPresent(ctx, s.client, k.index)
		if err != nil {
			return err
		}
		parted := now.era.began() - 1 // a copy begins with an election
		for r, at := range map[era]int64{now.era: now.at, era(fmt.Sprintf("%016x%016x", parted, 0)): parted} {
			err = s.putEmpty(ctx, trace{opened, k.index, r, at}.newName(s.cluster))
			if err != nil {
				return err
			}
		}
	}
	return nil
}
