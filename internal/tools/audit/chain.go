package audit

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strconv"

	"ledgerline/client"
	"ledgerline/meta"
)

const numberDigits = 12

// chain is the segments of one cell, or of the inventories, numbered from 1.
type chain struct {
	name string
	// cell is the index of the cell whose numbers its events have. An inventory's are the cluster's, as the first cell's are.
	cell            int
	segments, index folder
}

// link is what the next segment needs of the one before it.
type link struct {
	header
	file digest
}

func (l *Log) chain(bulk *client.Bulk, name string) *chain {
	return &chain{
		name: name, cell: max(slices.Index(l.Client.Cells(), name), 0),
		segments: folder{bulk, l.Store, vaultPath + "/" + name}, index: folder{bulk, l.Store, indexPath + "/" + name},
	}
}

func segmentName(number uint64) string { return fmt.Sprintf("%0*d", numberDigits, number) }

// numberOf returns 0 for a name that is no segment's.
func numberOf(name string) uint64 {
	number, err := strconv.ParseUint(name, 10, 64)
	if err != nil || len(name) != numberDigits {
		return 0
	}
	return number
}

func (c *chain) pathOf(number uint64) string { return c.segments.path + "/" + segmentName(number) }

// after returns the first segment above a number, and its own number, which is 0 if there is none.
func (c *chain) after(ctx context.Context, number uint64) (uint64, *meta.Attr, error) {
	for name := segmentName(number); ; {
		entries, more, err := c.segments.list(ctx, name, 1)
		if err != nil || len(entries) == 0 {
			return 0, nil, err
		}
		name = entries[0].Name
		if numberOf(name) != 0 || !more {
			return numberOf(name), &entries[0].Attr, nil
		}
	}
}

// lastNumber returns 0 for a chain that is empty.
func (c *chain) lastNumber(ctx context.Context) (found uint64, file *meta.Attr, err error) {
	// A listing goes only forwards, so the step doubles until it overshoots, and then halves.
	for step, grows := uint64(1), true; step > 0; {
		number, attr, err := c.after(ctx, found+step-1)
		switch {
		case err != nil:
			return 0, nil, err
		case number == 0:
			step, grows = step/2, false
		case grows:
			found, file, step = number, attr, 2*step
		default:
			found, file = number, attr
		}
	}
	return found, file, nil
}

// last returns the end of the chain. One that is empty ends where a new log begins.
func (c *chain) last(ctx context.Context) (link, error) {
	found, file, err := c.lastNumber(ctx)
	if err != nil || found == 0 {
		return link{header: header{Next: 1}}, err
	}
	h, err := c.header(ctx, found)
	return link{h, digest(file.Digest)}, err
}

func (c *chain) header(ctx context.Context, number uint64) (h header, err error) {
	reply, err := c.segments.bulk.Do(ctx, &meta.Request{Op: meta.OpGetXattr, Path: c.pathOf(number), Name: headerXattr})
	if err == nil {
		h, err = decodeHeader([]byte(reply.Value))
	}
	if err == nil {
		err = c.checkPlace(&h, number)
	}
	if err != nil {
		return h, fmt.Errorf("%s: %w", c.pathOf(number), err)
	}
	return h, nil
}

func (c *chain) checkPlace(h *header, number uint64) error {
	if h.Chain != c.name || h.Number != number {
		return fmt.Errorf("it is out of place: it was written as segment %d of %s", h.Number, h.Chain)
	}
	return nil
}

func (c *chain) load(ctx context.Context, number uint64) (*segment, error) {
	reply, err := c.segments.bulk.Do(ctx, &meta.Request{Op: meta.OpStat, Path: c.pathOf(number)})
	if err != nil {
		return nil, err
	}
	return c.read(ctx, number, &reply.Attr)
}

func (c *chain) read(ctx context.Context, number uint64, file *meta.Attr) (*segment, error) {
	contents, err := c.segments.read(ctx, file)
	if err != nil {
		return nil, err
	}
	s, err := decodeSegment(contents)
	if err != nil {
		return nil, err
	}
	return s, c.checkPlace(&s.header, number)
}

// append locks a segment away as the one after a link.
func (c *chain) append(ctx context.Context, last link, s *segment) (link, error) {
	s.Format, s.Chain, s.Number, s.Previous = segmentFormat, c.name, last.Number+1, last.file
	contents := s.encode()
	file, err := c.segments.deposit(ctx, segmentName(s.Number), bytes.NewReader(contents), int64(len(contents)), s.header.encode())
	if err != nil {
		return link{}, err
	}
	return link{s.header, digest(file.Digest)}, nil
}
