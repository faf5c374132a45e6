package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

const (
	// Each try at a cut lets writes wait pauseStep longer than the last, up to the most that a cell allows.
	cutTries  = 10
	pauseStep = 250 * time.Millisecond
	maxPause  = 1500 * time.Millisecond
	// The rest after a try grows by restStep, so that the tries outlast an election or a restart.
	restStep = time.Second
)

// cut chooses the checkpoint at which each cell's copy ends, so that all are of one moment (journal/one-cut.md).
type cut struct {
	// mu is locked throughout a try, so that no copy passes a checkpoint that the try may choose.
	mu sync.Mutex
	// ends is nil until they are chosen.
	ends map[*snapshot]uint64
}

// endsBy reports whether a copy that has reached a checkpoint needs no later one.
func (c *cut) endsBy(s *snapshot, checkpoint uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ends != nil && c.ends[s] <= checkpoint
}

// choose must not be called until all ranges are copied.
func (c *cut) choose(ctx context.Context, cells []*snapshot) error {
	for try := time.Duration(1); ; try++ {
		err := c.try(ctx, cells, min(try*pauseStep, maxPause))
		if err == nil || errors.Is(err, meta.NotPermitted) {
			return err
		}
		if try == cutTries {
			return fmt.Errorf("the cells could not be copied at one moment in %d tries; run it again once `ledgerline status` shows them all well, and any upgrade is complete: %w", cutTries, err)
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(try*restStep - rand.N(restStep/2)): // two exports must not meet every time
		}
	}
}

func (c *cut) try(ctx context.Context, cells []*snapshot, limit time.Duration) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(cells) == 1 {
		c.ends = map[*snapshot]uint64{cells[0]: cells[0].last}
		return nil
	}
	checkpoints, err := pauseTogether(ctx, cells, limit)
	if err != nil {
		return err
	}
	c.ends = map[*snapshot]uint64{}
	for i, s := range cells {
		c.ends[s] = checkpoints[i]
	}
	return nil
}

// pauseTogether resumes no cell until all have paused, or one has failed to.
func pauseTogether(ctx context.Context, cells []*snapshot, limit time.Duration) ([]uint64, error) {
	checkpoints := make([]uint64, len(cells))
	pausing, settled := errgroup.WithContext(context.Background())
	var resuming errgroup.Group
	for i, cell := range cells {
		pausing.Go(func() (err error) {
			checkpoints[i], err = cell.PauseWrites(ctx, limit)
			if err != nil {
				return cell.explain(err)
			}
			resuming.Go(func() error {
				<-settled.Done()
				return cell.explain(cell.ResumeWrites(ctx, checkpoints[i]))
			})
			return nil
		})
	}
	err := pausing.Wait()
	return checkpoints, cmp.Or(err, resuming.Wait())
}
