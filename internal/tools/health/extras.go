// Package health judges a cluster. `status`, the console and its metrics all show this one judgement.
package health

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/client/archive"
)

// extrasTime bounds all voted reads together. It is short, since an operator asks for the status when a cell is in trouble.
const extrasTime = 3 * time.Second

// Extras are what only voted reads tell, and only to uid 0.
type Extras struct {
	Contents []archive.Fixity
	// Doubt says why Contents could not be read.
	Doubt error
	Trash []archive.TrashSum
}

// Read takes the picture of the cells last, so that it is fresh however long the extras took.
func Read(ctx context.Context, c *client.Client) (*client.Status, Extras, error) {
	status, err := c.Status(ctx)
	if err != nil {
		return nil, Extras{}, err
	}
	extras, hasAsked := ReadExtras(ctx, c, status)
	if hasAsked {
		status, err = c.Status(ctx)
	}
	return status, extras, err
}

// ReadExtras asks only the cells that were answering in a picture, and reports whether there were any.
func ReadExtras(ctx context.Context, c *client.Client, status *client.Status) (extras Extras, hasAsked bool) {
	if c.User().UID != 0 {
		return extras, false
	}
	ctx, cancel := context.WithTimeout(ctx, extrasTime)
	defer cancel()
	var asking sync.WaitGroup
	asking.Go(func() { extras.Trash = archive.SumTrash(ctx, c, status) })
	extras.Doubt = fmt.Errorf("%s, which keeps them, did not answer", status.Cells[0].Name)
	if Answers(status.Cells[0]) {
		extras.Contents, extras.Doubt = archive.History(ctx, c)
	}
	asking.Wait()
	return extras, slices.ContainsFunc(status.Cells, Answers)
}

// Answers reports whether a cell gives voted replies.
func Answers(cell client.CellStatus) bool { return cell.Voting >= 2 && !cell.NotAnswering }
