package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// DefaultWait is an archiver's usual Wait.
	DefaultWait = 30 * time.Second
	// leaseTTL is how long the archivers that stand by wait for one that has died.
	leaseTTL = 5 * time.Second
)

var errCellAdded = errors.New("another cell has begun its audit log")

// Archiver copies the cells' audit logs into the vault, indexes them, and takes the inventories. Any number may run.
// A lease has one do the work, but nothing depends on it: a segment's number can be taken only once.
type Archiver struct {
	Config *client.Config
	// StoreAddress is empty for the one that the cluster names.
	StoreAddress string
	// Wait is how long an event waits for others to share its segment. The archiver's other pauses are in proportion.
	Wait time.Duration
	// Warn is told of each failure, unless that is the same as the last. The archiver then begins again.
	Warn func(error)
}

// Run works until ctx ends. While no cell has a log it only asks for one now and then.
func (a *Archiver) Run(ctx context.Context) {
	var last string
	for {
		began := time.Now()
		err := a.connect(ctx)
		if ctx.Err() != nil {
			return
		}
		if err != nil && err != errCellAdded && (err.Error() != last || time.Since(began) > a.Wait) {
			last = err.Error()
			a.Warn(err)
		}
		_ = pause(ctx, a.Wait/30) // the next try ends with ctx too
	}
}

// connect makes a client for each try, since one that has seen a cell rolled back is served no more.
// It returns nil for a failure that held up no log.
func (a *Archiver) connect(ctx context.Context) error {
	c, err := client.Dial(ctx, a.Config, client.Options{})
	if errors.Is(err, client.ErrUnreachable) {
		return nil
	} else if err != nil {
		return err
	}
	defer c.Close()
	if !c.IsOperator() {
		return errNoOperator
	}
	for {
		names, err := cellsWithLogs(ctx, c)
		if len(names) > 0 {
			return a.serve(ctx, c, names)
		}
		if errors.Is(err, client.ErrRolledBack) || pause(ctx, a.Wait/6) != nil {
			return nil
		}
	}
}

// cellsWithLogs passes over the cells that do not answer, so that they hold up no other.
func cellsWithLogs(ctx context.Context, c *client.Client) (names []string, failure error) {
	for cell, name := range c.Cells() {
		state, err := c.Audit(ctx, cell)
		if err == nil && state.Next != 0 {
			names = append(names, name)
		}
		failure = cmp.Or(failure, err)
	}
	return names, failure
}

func (a *Archiver) serve(ctx context.Context, c *client.Client, names []string) error {
	session, err := c.OpenSession(ctx, leaseTTL)
	if err != nil {
		return err
	}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
		defer cancel()
		_ = session.Close(ctx) // it expires otherwise
	}()
	store, err := blob.Open(ctx, c, a.StoreAddress)
	if err != nil {
		return err
	}
	lease, err := session.Acquire(ctx, vaultPath, meta.Exclusive, leaseTTL)
	for errors.Is(err, meta.Conflict) && pause(ctx, a.Wait/30) == nil {
		lease, err = session.Acquire(ctx, vaultPath, meta.Exclusive, leaseTTL)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", vaultPath, err)
	}
	log := &Log{c, store}
	tasks, ctx := errgroup.WithContext(ctx)
	for _, name := range append(names, inventories) {
		chain, grown := log.chain(session.Bulk(), name), make(chan struct{}, 1)
		fill := func() error { return a.follow(ctx, c, chain, grown) }
		if name == inventories {
			fill = func() error { return a.keepInventory(ctx, log, chain, grown) }
		}
		tasks.Go(func() error { return a.persist(ctx, name, fill) })
		tasks.Go(func() error { return a.persist(ctx, name, func() error { return chain.keepIndex(ctx, grown) }) })
	}
	tasks.Go(func() error { return a.watch(ctx, c, lease, names) })
	return tasks.Wait()
}

// persist repeats a task, so that one chain's trouble stops no other.
func (a *Archiver) persist(ctx context.Context, name string, task func() error) error {
	for last := ""; ; {
		err := task()
		if ctx.Err() != nil || errors.Is(err, client.ErrRolledBack) || errors.Is(err, meta.SessionEnded) || errors.Is(err, blob.ErrWrongStore) {
			return err
		}
		if err.Error() != last {
			last = err.Error()
			a.Warn(fmt.Errorf("%s: %w", name, err))
		}
		_ = pause(ctx, a.Wait/30)
	}
}

// watch ends the archiver's turn when its lease is lost, or there is another chain to keep.
func (a *Archiver) watch(ctx context.Context, c *client.Client, lease *client.Lease, names []string) error {
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-lease.Lost():
			return lease.Err()
		case <-time.After(a.Wait / 6):
		}
		now, _ := cellsWithLogs(ctx, c)
		if slices.ContainsFunc(now, func(name string) bool { return !slices.Contains(names, name) }) {
			return errCellAdded
		}
	}
}

// follow archives one cell's pages, until something fails. Each new segment is announced on grown.
func (a *Archiver) follow(ctx context.Context, c *client.Client, chain *chain, grown chan<- struct{}) error {
	last, err := chain.last(ctx)
	if err != nil {
		return err
	}
	d, err := newDraft(ctx, c, chain.cell, last.header)
	if err != nil {
		return err
	}
	for trimmedAt := (time.Time{}); ; {
		asked := time.Now()
		state, err := c.Audit(ctx, chain.cell)
		if err == nil && state.Leap != d.Leap {
			err = errLeapt
		}
		if err == nil {
			err = d.fill(ctx, state.Next)
		}
		if err != nil {
			return err
		}
		isBehind, through := d.Next < state.Next, asked.UnixNano()
		if isBehind {
			through = d.pages[len(d.pages)-1].Time()
		}
		if a.isDue(d, state) {
			last, err = chain.append(ctx, last, &d.segment)
			if err != nil {
				return err
			}
			announce(grown)
			d, trimmedAt = draftAfter(c, chain.cell, last.header), time.Time{}
		}
		if time.Since(trimmedAt) >= a.Wait {
			trimmedAt = time.Now()
			err = d.trimBefore(ctx, cmp.Or(d.othersSince, through))
		}
		if err == nil && !isBehind {
			err = pause(ctx, a.Wait/30-time.Since(asked))
		}
		if err != nil {
			return err
		}
	}
}

func announce(grown chan<- struct{}) {
	select {
	case grown <- struct{}{}:
	default:
	}
}

// isDue does not let the start of a log wait, since an inventory follows it. The archiver's own events must not wait
// in a backlog that is filling: a full one refuses the very writes that they wait for.
func (a *Archiver) isDue(d *draft, state *meta.Audit) bool {
	hasWaited := time.Since(time.Unix(0, d.othersSince)) >= a.Wait
	return d.isFull() || d.Break != "" || d.othersSince != 0 && (hasWaited || d.Resumed == d.Number) || len(d.pages) > 0 && state.Fullness() >= 0.25
}

// trimBefore has the cell delete the pages before the draft's, and tells it up to when the archive reaches.
func (d *draft) trimBefore(ctx context.Context, archived int64) error {
	for {
		reply, err := askCell(ctx, d.client, d.cell, &meta.Request{Op: meta.OpTrimAudit, Cursor: d.First, Size: d.Leap, Until: archived})
		if err != nil || !reply.More {
			return err
		}
	}
}
