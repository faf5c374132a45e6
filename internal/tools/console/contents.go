package console

import (
	"context"
	"errors"
	"time"

	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/internal/tools/health"
)

// The extras take voted reads and seldom change, so an idle cell is spared most of them while nobody looks.
const (
	watchedEvery   = time.Second
	unwatchedEvery = 10 * time.Second
)

var errFirstCellSilent = errors.New("the first cell did not answer")

// readExtras keeps the findings that it has if the cell does not answer. It reports whether it has held up
// the page, which only a first reading does, since there is no verdict without one.
func (c *console) readExtras(ctx context.Context, cluster *client.Client, status *client.Status) (hasWaited bool) {
	if !archive.IsShownResults(cluster) {
		return false
	}
	if !health.Answers(status.Cells[0]) {
		c.extras.Doubt, c.extras.Trash = errFirstCellSilent, nil
		c.extrasAt, c.reading = time.Time{}, nil
		return false
	}
	if c.reading == nil && !c.areExtrasDue() {
		return false
	}
	if c.reading == nil {
		reading := make(chan health.Extras, 1)
		c.reading = reading
		go func() {
			extras, _ := health.ReadExtras(ctx, cluster, status, &c.trial)
			reading <- extras
		}()
	}
	isFirst := c.extrasAt.IsZero()
	var impatience <-chan time.Time
	if !isFirst {
		impatience = time.After(pollEvery / 4)
	}
	select {
	case read := <-c.reading:
		if read.Doubt != nil {
			read.Contents = c.extras.Contents
		}
		c.extras, c.extrasAt, c.reading = read, time.Now(), nil
	case <-impatience:
	}
	return isFirst
}

func (c *console) areExtrasDue() bool {
	age := time.Since(c.extrasAt)
	isWatched := c.askedAt.Load() > c.extrasAt.UnixNano()
	return c.extras.Doubt != nil || age >= unwatchedEvery || isWatched && age >= watchedEvery
}
