package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/api"
	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

const movingFiles = 200

// movingCluster moves a file to the next cell, as mv does, whenever a range or a pause is asked for.
type movingCluster struct {
	mu    sync.Mutex
	cells []*movingCell
	moved int
	// lapses is how many more moves outwait a pause. Other moves are put off by one.
	lapses int
}

// movingCell cuts a checkpoint after every write, and one a second.
type movingCell struct {
	*movingCluster
	checkpoints []record.Batch
	pausedAt    uint64
	// limits are those of the pauses that it was asked for, and refusal is its answer to them.
	limits  []time.Duration
	refusal error
}

func fileName(file int) []byte { return fmt.Appendf(nil, "x<file %d>", file) }

func newMovingCluster(cells int) (*movingCluster, []Live) {
	c := new(movingCluster)
	var live []Live
	for i := range cells {
		cell := &movingCell{movingCluster: c}
		cell.write(record.Change{Key: []byte("g"), Value: encoder{}.uint(1)})
		c.cells = append(c.cells, cell)
		live = append(live, Live{fmt.Sprint("cell-", i), cell})
	}
	for file := range movingFiles {
		c.cells[file%cells].write(record.Change{Key: fileName(file)})
	}
	return c, live
}

func (c *movingCluster) move() {
	from, to := c.cells[c.moved%len(c.cells)], c.cells[(c.moved+1)%len(c.cells)]
	if from == to {
		return
	}
	if from.pausedAt+to.pausedAt > 0 {
		if c.lapses == 0 {
			return
		}
		c.lapses--
	}
	to.write(record.Change{Key: fileName(c.moved)})
	from.write(record.Change{Key: fileName(c.moved), Deleted: true})
	c.moved++
}

func (c *movingCell) write(change record.Change) {
	var batch record.Batch
	batch.Add(change)
	c.checkpoints = append(c.checkpoints, batch)
	c.pausedAt = 0
}

func (c *movingCell) Draw(context.Context) (uint64, error) { return 0, nil }

func (c *movingCell) CheckHistory(context.Context) error { return nil }

func (c *movingCell) Standing(context.Context, uint64) (meta.Rules, uint64, error) {
	return meta.NewestRules, 0, nil
}

func (c *movingCell) Announced(context.Context, uint64) (int, error) { return len(c.cells), nil }

func (c *movingCell) Range(_ context.Context, in *api.CopyRangeRequest) (*api.CopyRangeReply, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.move()
	reply := &api.CopyRangeReply{Checkpoint: uint64(len(c.checkpoints) - 1)}
	seen := map[string]bool{}
	for _, batch := range slices.Backward(c.checkpoints) {
		for change := range batch.All() {
			key := string(change.Key)
			if !seen[key] && !change.Deleted && string(in.Start) <= key && key < string(in.End) {
				(*record.Batch)(&reply.Records).Add(change)
			}
			seen[key] = true
		}
	}
	return reply, nil
}

func (c *movingCell) Changes(ctx context.Context, in *api.CopyChangesRequest) (*api.CopyChangesReply, error) {
	select {
	case <-time.After(time.Second):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if in.Checkpoint == uint64(len(c.checkpoints)) {
		c.checkpoints = append(c.checkpoints, nil)
	}
	all := c.checkpoints[in.Checkpoint]
	return &api.CopyChangesReply{Piece: all, Size: uint64(len(all))}, nil
}

func (c *movingCell) PauseWrites(_ context.Context, limit time.Duration) (uint64, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limits = append(c.limits, limit)
	if c.refusal != nil {
		return 0, c.refusal
	}
	c.move()
	c.pausedAt = uint64(len(c.checkpoints))
	c.checkpoints = append(c.checkpoints, nil)
	return c.pausedAt, nil
}

func (c *movingCell) ResumeWrites(_ context.Context, checkpoint uint64) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pausedAt != checkpoint {
		return errors.New("it ran out")
	}
	c.pausedAt = 0
	c.move()
	return nil
}

func TestEveryFileThatMovesBetweenCellsIsInTheBackup(t *testing.T) {
	for cells := 1; cells <= 3; cells++ {
		for lapses := range 4 {
			synctest.Test(t, func(t *testing.T) {
				c, live := newMovingCluster(cells)
				c.lapses = lapses
				var file bytes.Buffer
				if _, _, err := testJob(t).Export(t.Context(), live, &file); err != nil {
					t.Fatal(err)
				}
				for i := range movingFiles {
					if !bytes.Contains(file.Bytes(), fileName(i)) {
						t.Fatalf("with %d cells and %d lapses, file %d is in no cell's copy", cells, lapses, i)
					}
				}
				if cells == 1 && c.cells[0].limits != nil {
					t.Error("a lone cell was paused")
				}
			})
		}
	}
}

func TestAnExportThatGetsNoCutFailsAndLeavesNoCellPaused(t *testing.T) {
	for refusal, tries := range map[error]int{meta.NoMajority: 10, meta.NotPermitted: 1} {
		synctest.Test(t, func(t *testing.T) {
			c, live := newMovingCluster(2)
			c.cells[1].refusal = refusal
			var file bytes.Buffer
			_, _, err := testJob(t).Export(t.Context(), live, &file)
			if !errors.Is(err, refusal) || !strings.Contains(err.Error(), "cell-1") || file.Len() > 0 {
				t.Errorf("the export wrote %d bytes, and gave %v", file.Len(), err)
			}
			if other := c.cells[0]; len(other.limits) != tries || other.pausedAt != 0 {
				t.Errorf("the other cell was asked for pauses of %v, and is left paused at %d", other.limits, other.pausedAt)
			}
		})
	}
}

func TestAnExportFailsIfACellWasAddedMeanwhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, live := newMovingCluster(2)
		_, _, err := testJob(t).Export(t.Context(), live[:1], io.Discard)
		if err == nil || !strings.Contains(err.Error(), "now has 2 cells") {
			t.Error(err)
		}
	})
}
