package client

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

// Gauges returns the figures of one cell's trash, and the room that the caller uses there.
func (c *Client) Gauges(ctx context.Context, cell int) (*meta.Gauges, error) {
	reply, err := c.UsageIn(ctx, cell, 0)
	if err != nil {
		return nil, err
	}
	return reply.Gauges, nil
}

// TrashLimitOf returns how many bytes of contents a volume's trash may keep, or 0 if there is no limit.
func TrashLimitOf(u meta.Usage, g *meta.Gauges) uint64 {
	u.Unmark()
	return cmp.Or(g.VolumeLimit, min(u.ByteLimit, math.MaxUint64/meta.TrashFactor)*meta.TrashFactor)
}

// Gauges is Client.Gauges, but outlasts a short outage.
func (b *Bulk) Gauges(ctx context.Context, cell int) (gauges *meta.Gauges, err error) {
	err = b.persist(ctx, 1, func() error {
		gauges, err = b.client.Gauges(ctx, cell)
		return err
	})
	return gauges, err
}

// RootHistory returns one cell's own root, and its history.
func (b *Bulk) RootHistory(ctx context.Context, cell int) (root meta.Attr, history *meta.History, err error) {
	k, err := b.client.cell(cell)
	if err != nil {
		return root, nil, err
	}
	err = b.persist(ctx, 1, func() error {
		stat, err := k.do(ctx, nil, &meta.Request{Op: meta.OpStat})
		if err != nil {
			return err
		}
		root = stat.Attr
		usage, err := k.do(ctx, nil, &meta.Request{Op: meta.OpUsage, Flags: meta.WithHistory})
		if err == nil {
			history = usage.History
		}
		return err
	})
	return root, history, err
}

// SetTrashPeriod sets how long every cell keeps what is removed or overwritten from now on. The shortest is 168 ms.
func (c *Client) SetTrashPeriod(ctx context.Context, period time.Duration) error {
	span := max((period.Milliseconds()+meta.PeriodSpans-1)/meta.PeriodSpans, 1)
	return c.setInEveryCell(ctx, &meta.Request{Op: meta.OpSetGauge, Mode: meta.GaugeSpan, Size: uint64(span)})
}

// SetTrashLimit limits the contents that a volume's trash may keep. With 0 that is meta.TrashFactor times its quota.
func (c *Client) SetTrashLimit(ctx context.Context, account, bytes uint64) error {
	return errorOf(c.Do(ctx, &meta.Request{Op: meta.OpSetGauge, Mode: meta.GaugeTrashLimit, At: account, Size: bytes}))
}

// TrashQuery selects records of one cell's trash.
type TrashQuery struct {
	Cell int
	// Directory is the one that they were in. With 0, which is for administrators, it may be any.
	Directory uint64
	// Name, unless empty, is the one that they had there.
	Name string
	// Way has the records of the removed directories that lead from a live one to Directory, its own included.
	// Only a user needs it.
	Way []meta.TrashKey
}

// inCell is meta.InCell for the numbers 0 and 1 too, so that they lead a request to that cell.
func inCell(cell int, number uint64) uint64 { return uint64(cell)*(meta.MaxNumber+1) | number }

// TrashPage returns the records from a position on, as far as one reply holds them, and the position that follows, or nil.
// Of a user's files it has those that she owned or removed.
func (b *Bulk) TrashPage(ctx context.Context, q TrashQuery, from meta.TrashKey) ([]meta.Trashed, *meta.TrashKey, error) {
	request := from.Request(meta.OpTrash)
	request.At, request.Name = inCell(q.Cell, q.Directory), q.Name
	request.Value = b.wayFor(q.Way)
	if !b.client.IsAdmin() {
		request.Flags = meta.WithDetails
	}
	reply, err := b.Do(ctx, request)
	// A gateway that has met only others' records gives a sealed position to go on from.
	for err == nil && reply.Value != "" {
		request.ToPath = reply.Value
		reply, err = b.Do(ctx, request)
	}
	switch {
	case err != nil:
		return nil, nil, err
	case !reply.More:
		return reply.Trash, nil, nil
	case reply.Cursor > from.Deadline:
		return reply.Trash, &meta.TrashKey{Deadline: reply.Cursor}, nil
	case len(reply.Trash) == 0:
		return nil, nil, errors.New("the listing of the trash does not advance")
	}
	next := reply.Trash[len(reply.Trash)-1].Next()
	return reply.Trash, &next, nil
}

func (b *Bulk) wayFor(keys []meta.TrashKey) string {
	if b.client.IsAdmin() {
		return ""
	}
	return meta.EncodeTrashWay(keys)
}

// Trash yields the records whose deadlines are not before a lease time, in the order of their keys. It ends after an error.
func (b *Bulk) Trash(ctx context.Context, q TrashQuery, deadline uint64) iter.Seq2[*meta.Trashed, error] {
	return func(yield func(*meta.Trashed, error) bool) {
		for from := (&meta.TrashKey{Deadline: deadline}); from != nil; {
			records, next, err := b.TrashPage(ctx, q, *from)
			if err != nil {
				yield(nil, err)
				return
			}
			for i := range records {
				if !yield(&records[i], nil) {
					return
				}
			}
			from = next
		}
	}
}

// OrphansEnd returns the record of the end of a file that was open when it lost its last name, or nil if there is none
// from a deadline on. It takes the record of that name, which q has selected.
func (b *Bulk) OrphansEnd(ctx context.Context, q TrashQuery, t *meta.Trashed, deadline uint64) (*meta.Trashed, error) {
	q = q.Beneath(t)
	if b.client.IsAdmin() {
		q.Directory = 0
	}
	for from := t.NextOfOrphan(meta.TrashKey{Deadline: deadline}); ; {
		records, next, err := b.TrashPage(ctx, q, from)
		for i := range records {
			if records[i].EndsOrphan(t.Attr.Inode) {
				return &records[i], nil
			}
		}
		if next == nil {
			return nil, err
		}
		from = t.NextOfOrphan(*next)
	}
}

// TrashXattrs returns all the extended attributes of a record that q has selected. The large
// ones are kept once for each inode, so they are its last, even if the record is of an earlier time.
func (b *Bulk) TrashXattrs(ctx context.Context, q TrashQuery, t *meta.Trashed) ([]meta.Xattr, error) {
	small := t.Attr.SmallXattrs
	if int(t.Attr.Xattrs) == len(small) {
		return small, nil
	}
	var large []meta.Xattr
	request := &meta.Request{Op: meta.OpTrashXattr, At: t.Attr.Inode, Value: b.wayFor(q.Beneath(t).Way)}
	for len(large) < meta.MaxXattrs {
		reply, err := b.Do(ctx, request)
		if errors.Is(err, meta.NoAttribute) || err == nil && len(reply.Names) == 0 {
			break
		}
		if err != nil {
			return nil, err
		}
		request.Name = reply.Names[0]
		large = append(large, meta.Xattr{Name: request.Name, Value: reply.Value})
	}
	return append(large, small...), nil
}

// Beneath returns the query for what was in a removed directory, whose record q has selected.
func (q TrashQuery) Beneath(directory *meta.Trashed) TrashQuery {
	return TrashQuery{Cell: meta.CellOf(directory.Attr.Inode), Directory: directory.Attr.Inode, Way: append(q.Way[:len(q.Way):len(q.Way)], directory.TrashKey)}
}

// EachTrashed visits every record of every cell, until a visit fails. It is for administrators.
func (b *Bulk) EachTrashed(ctx context.Context, visit func(*meta.Trashed) error) error {
	for cell := range b.client.cells() {
		for t, err := range b.Trash(ctx, TrashQuery{Cell: cell}, 0) {
			if err == nil {
				err = visit(t)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

// DropTrash drops for good the records that each offers, many at once, and tells dropped of them unless that is nil.
// It is for administrators, and acts as uid 0.
func (b *Bulk) DropTrash(ctx context.Context, each func(drop func(*meta.Trashed) error) error, dropped func(*meta.Trashed)) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(mostWindow)
	err := each(func(t *meta.Trashed) error {
		group.Go(func() error {
			err := b.dropOne(ctx, t)
			if err == nil && dropped != nil {
				dropped(t)
			}
			return err
		})
		return ctx.Err()
	})
	return cmp.Or(group.Wait(), err)
}

// dropOne can repeat its write, since no key is used twice.
func (b *Bulk) dropOne(ctx context.Context, t *meta.Trashed) error {
	request := t.Request(meta.OpDropTrash)
	request.At, request.As = t.Attr.Inode, new(meta.User)
	_, err := b.Do(ctx, request)
	if errors.Is(err, meta.OutcomeUnknown) {
		_, err = b.Do(ctx, request)
	}
	if errors.Is(err, meta.NotFound) {
		return nil
	}
	return err
}

// EmptyTrash drops every record of every cell. It is for administrators.
func (c *Client) EmptyTrash(ctx context.Context) error {
	b := c.Bulk()
	return b.DropTrash(ctx, func(drop func(*meta.Trashed) error) error { return b.EachTrashed(ctx, drop) }, nil)
}

// SeesAllTrash reports whether the client may read records wherever they are, as an administrator does.
func (c *Client) SeesAllTrash() bool { return c.IsAdmin() }

// IsOperator reports whether the client is an administrator whose uid is 0.
func (c *Client) IsOperator() bool { return c.IsAdmin() && c.User().UID == 0 }
