package audit

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// readsAtOnce is how many replies of pages are awaited. One at a time would not keep up with the rated load.
const readsAtOnce = 24

var errLeapt = errors.New("the cell was recovered while its audit log was read")

// draft is the segment that would come next in a cell's chain: pages that the cell still holds.
type draft struct {
	segment
	client *client.Client
	cell   int
	bytes  int
	// othersSince is the time of its first event that is not an archiver's, or 0.
	othersSince int64
	// endsInRename says that more events of its last write follow. A search needs those in one segment.
	endsInRename bool
	// perRead is how many pages are likely to fit in a reply.
	perRead uint64
}

// newDraft compares the cell's log with the end of its chain, which must have been read before.
func newDraft(ctx context.Context, c *client.Client, cell int, last header) (*draft, error) {
	d := draftAfter(c, cell, last)
	state, head, err := d.headAt(ctx, last.Next)
	switch {
	case errors.Is(err, meta.CursorExpired), err == nil && head != last.Head:
		return d, d.beginAtOldest(ctx)
	case err != nil:
		return nil, err
	case state.Leap != last.Leap && last.Number != 0:
		d.Break, d.Noticed = recovered, time.Now().UnixNano()
	}
	d.Leap = state.Leap
	return d, nil
}

// draftAfter is for a segment that is known to match the cell's log.
func draftAfter(c *client.Client, cell int, last header) *draft {
	d := &draft{client: c, cell: cell, perRead: 1}
	d.header = header{Number: last.Number + 1, First: last.Next, Next: last.Next, Leap: last.Leap, Head: last.Head}
	d.Mode, d.Resumed, d.ResumedBy = last.Mode, last.Resumed, last.ResumedBy
	return d
}

func (d *draft) beginAtOldest(ctx context.Context) error {
	state, err := d.client.Audit(ctx, d.cell)
	if err != nil {
		return err
	}
	d.Break, d.Noticed, d.Resumed, d.ResumedBy = forked, time.Now().UnixNano(), d.Number, 0
	if state.First > d.First {
		d.Break = missing
	}
	d.First, d.Next, d.Leap, d.Mode = state.First, state.First, state.Leap, state.Mode
	_, d.Head, err = d.headAt(ctx, state.First)
	return err
}

// headAt returns the log's head before the page of a sequence.
func (d *draft) headAt(ctx context.Context, sequence uint64) (*meta.Audit, digest, error) {
	state, err := d.readPages(ctx, sequence, 1)
	switch {
	case err != nil:
		return nil, digest{}, err
	case len(state.Pages) == 0:
		return state, digest(state.Head), nil
	}
	return state, digest(page.Page(state.Pages[0]).FormerHead()), nil
}

func (d *draft) readPages(ctx context.Context, from, count uint64) (*meta.Audit, error) {
	reply, err := askCell(ctx, d.client, d.cell, &meta.Request{Op: meta.OpAudit, Flags: meta.WithDetails, Cursor: from, Limit: uint32(count)})
	if err != nil {
		return nil, err
	}
	return reply.Audit, nil
}

func (d *draft) isFull() bool { return d.bytes >= segmentBytes && !d.endsInRename }

// fill adds pages until it is full, or has all those below a sequence.
func (d *draft) fill(ctx context.Context, end uint64) error {
	for (d.Next < end || d.endsInRename) && !d.isFull() {
		first, each := d.Next, d.perRead
		replies := make([]*meta.Audit, min(readsAtOnce, (max(end, first+1)-first+each-1)/each))
		var reading errgroup.Group
		for i := range replies {
			reading.Go(func() (err error) {
				replies[i], err = d.readPages(ctx, first+uint64(i)*each, each)
				return err
			})
		}
		err := reading.Wait()
		for i := 0; err == nil && i < len(replies) && d.Next == first+uint64(i)*each; i++ {
			err = d.add(replies[i])
		}
		if err != nil {
			return err
		}
		largest := slices.MaxFunc(d.pages[first-d.First:], func(a, b page.Page) int { return len(a) - len(b) })
		d.perRead = uint64(min(meta.PageBytes/(len(largest)+len(largest)/8), meta.MaxList))
	}
	return nil
}

func (d *draft) add(reply *meta.Audit) error {
	if reply.Leap != d.Leap || len(reply.Pages) == 0 {
		return errLeapt
	}
	for _, value := range reply.Pages {
		p := page.Page(value)
		if digest(p.FormerHead()) != d.Head {
			return errLeapt
		}
		for e, err := range p.Events() {
			if err != nil {
				return err
			}
			d.note(e)
		}
		d.pages = append(d.pages, p)
		d.bytes += len(p)
		d.Next++
		d.Head = digest(p.Head())
	}
	return nil
}

func (d *draft) note(e *page.Event) {
	d.endsInRename = e.Op == meta.OpRename && (e.Kind == meta.EventRemoved || e.Kind == meta.EventMovedFrom)
	if d.othersSince == 0 && !isArchivers(e) {
		d.othersSince = e.Time
	}
	if e.Op != meta.OpSetAudit {
		return
	}
	if d.Mode == meta.AuditOff {
		d.Resumed, d.ResumedBy = d.Number, e.Number
	}
	d.Mode = meta.AuditMode(e.Detail)
}

// isArchivers reports whether an event may be of archiving itself. Such events wait for others, or the log would feed itself for ever.
func isArchivers(e *page.Event) bool {
	return e.UID == 0 && e.Kind <= meta.EventChanged && strings.HasPrefix(e.Path, Top[1:]+"/")
}
