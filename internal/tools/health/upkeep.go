package health

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file says whether verify and collect are overdue. It goes by the cell's clocks, and not by the caller's.

const (
	day = 24 * time.Hour
	// verifyEvery stands in for a schedule where there is none, and verifyGrace is the time that a run is given. monitoring/alerts.yml has both too.
	verifyEvery = 30 * day
	verifyGrace = 7 * day
	// collectGrace is how long contents may stay after they have expired from the trash. It leaves time to act before they lapse, by default after a week.
	collectGrace = 3 * day
	// searchedEntries bounds the search for a file with contents, which is made only while verify is late.
	searchedEntries = 1000
)

// The commands that can be overdue.
const (
	verifyCommand  = "verify"
	collectCommand = "collect"
)

// isVerifyOverdue goes by the schedules, or else by the last reading of the whole tree, or else by any run, or else by the time for which the first cell has served.
func isVerifyOverdue(first client.CellStatus, contents []archive.Fixity) bool {
	var ended time.Time
	whole := wholeOf(contents)
	if len(whole) > 0 {
		ended = sumOf(whole).Ended
	}
	for _, f := range contents {
		// A run of the root at another address may be all that can watch the store.
		if !f.Superseded && !f.IsOnlyLook && len(f.Results) > 0 && (len(whole) == 0 || f.Path == "/") {
			ended = later(ended, f.Results[0].Ended)
		}
	}
	switch due := dueOf(contents); {
	case !due.IsZero():
		return first.WallTime.Sub(due) > verifyGrace
	case !ended.IsZero():
		return first.WallTime.Sub(ended) > verifyEvery+verifyGrace
	}
	return first.LeaseTimeMS > uint64((verifyEvery + verifyGrace).Milliseconds())
}

var errSeenEnough = errors.New("the search for contents has ended")

// hasContents reports whether the cluster has a store, and one of its first files has contents. It takes a failure for a no.
// The accounts cannot tell, since they also count attributes, and sizes with nothing stored.
func hasContents(ctx context.Context, c *client.Client) (isFound bool) {
	_, err := blob.Where(ctx, c)
	if err != nil {
		return false
	}
	seen := 0
	w := walk.Walker{Bulk: c.Bulk(), Ahead: searchedEntries, Leave: func(*walk.Entry, error) error { return ctx.Err() }}
	w.Visit = func(e *walk.Entry) error {
		seen++
		isFound = e.Attr.Locator != ""
		if isFound || seen == searchedEntries {
			return errSeenEnough
		}
		return nil
	}
	_ = w.Walk(ctx, &walk.Entry{Name: "/", Attr: meta.Attr{Inode: meta.Root, Type: meta.TypeDirectory}}) // isFound tells the outcome
	return isFound
}

// findUncollected tells, by the cell's index, whether collect is overdue. It reads only the oldest page of each trash.
func findUncollected(ctx context.Context, c *client.Client, status *client.Status, trash []archive.TrashSum) []bool {
	isOverdue := make([]bool, len(status.Cells))
	var asking sync.WaitGroup
	for index, cell := range status.Cells {
		if !slices.ContainsFunc(trash, func(sum archive.TrashSum) bool { return sum.Cell == cell.Name && sum.Bytes > 0 }) {
			continue
		}
		asking.Go(func() {
			oldest, _, _ := c.Bulk().TrashPage(ctx, client.TrashQuery{Cell: index}, meta.TrashKey{}) // without it nothing is known to be overdue
			isOverdue[index] = slices.ContainsFunc(oldest, func(t meta.Trashed) bool {
				// A collection leaves the record of a removed name for as long as its file is open.
				return t.Kind != meta.Unlinked && t.Deadline+uint64(collectGrace.Milliseconds()) < cell.LeaseTimeMS
			})
		})
	}
	asking.Wait()
	return isOverdue
}

// addOverdue gives notices, since the cell itself serves as well as ever.
func (c *Cell) addOverdue(index int, extras Extras) {
	if extras.IsVerifyOverdue {
		c.Overdue = append(c.Overdue, verifyCommand)
		c.notice("verify is overdue, so damaged contents may go unnoticed; see to `ledgerline-verify.timer`, or run `ledgerline verify / --every 30d`")
	}
	if index < len(extras.IsCollectOverdue) && extras.IsCollectOverdue[index] {
		c.Overdue = append(c.Overdue, collectCommand)
		c.notice("collect is overdue, so what has left the trash still takes room; see to `ledgerline-collect.timer`, or run `ledgerline collect`")
	}
}
