// Package health judges a cluster. `status`, the console and its metrics all show this one judgement.
package health

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/archive"
)

// extrasTime bounds all voted reads together. It is short, since an operator asks for the status when a cell is in trouble.
const extrasTime = 3 * time.Second

// Extras are what only voted reads tell, and only to uid 0 and administrators.
type Extras struct {
	Contents []archive.Fixity
	// Doubt says why Contents could not be read.
	Doubt error
	Trash []archive.TrashSum
	// AuditLogs are by the cell's index.
	AuditLogs []*AuditLog
	// Closed says why the store takes no saves, or is nil. The first cell is closed first and opened last, so it speaks for all.
	Closed error
	// Trial is how the last trial of the store failed, or nil.
	Trial error
	// IsVerifyOverdue is about the whole cluster, and IsCollectOverdue is by the cell's index.
	IsVerifyOverdue  bool
	IsCollectOverdue []bool
}

// Read takes the picture of the cells last, so that it is fresh however long the extras took.
func Read(ctx context.Context, c *client.Client) (*client.Status, Extras, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, Extras{}, err
	}
	extras, hasAsked := ReadExtras(ctx, c, status, new(StoreTrial))
	if hasAsked {
		status, err = c.Status(ctx)
	}
	return status, extras, err
}

// ReadExtras asks only the cells that were answering in a picture, and reports whether there were any.
func ReadExtras(ctx context.Context, c *client.Client, status *client.Status, trial *StoreTrial) (extras Extras, hasAsked bool) {
	if !archive.IsShownResults(c) {
		return extras, false
	}
	ctx, cancel := context.WithTimeout(ctx, extrasTime)
	defer cancel()
	var asking sync.WaitGroup
	if c.User().UID == 0 {
		asking.Go(func() {
			extras.Trash = archive.SumTrash(ctx, c, status)
			extras.IsCollectOverdue = findUncollected(ctx, c, status, extras.Trash)
		})
		asking.Go(func() { extras.AuditLogs = readAuditLogs(ctx, c, status) })
	}
	extras.Doubt = fmt.Errorf("%s, which keeps them, did not answer", status.Cells[0].Name)
	if Answers(status.Cells[0]) {
		asking.Go(func() { extras.Closed = whyClosed(ctx, c) })
		asking.Go(func() { extras.Trial = trial.outcome(ctx, c) })
		extras.Contents, extras.Doubt = archive.History(ctx, c)
		markWhole(ctx, c, status, extras.Contents)
		extras.IsVerifyOverdue = extras.Doubt == nil && isVerifyOverdue(status.Cells[0], extras.Contents) && hasContents(ctx, c)
	}
	asking.Wait()
	return extras, slices.ContainsFunc(status.Cells, Answers)
}

// markWhole does not wait for a cell that is down, without which no parts can be seen to cover the tree.
func markWhole(ctx context.Context, c *client.Client, status *client.Status, contents []archive.Fixity) {
	if !slices.ContainsFunc(status.Cells, func(cell client.CellStatus) bool { return !Answers(cell) }) {
		archive.MarkWhole(ctx, c, contents)
	}
}

// whyClosed passes over a read that fails, since Doubt tells of a first cell that does not answer.
func whyClosed(ctx context.Context, c *client.Client) error {
	err := blob.CheckOpen(ctx, c)
	if errors.Is(err, blob.ErrClosed) || errors.Is(err, blob.ErrMoved) {
		return err
	}
	return nil
}

// Answers reports whether a cell gives voted replies.
func Answers(cell client.CellStatus) bool { return cell.Voting >= 2 && !cell.NotAnswering }
