package walk

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"sync"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// followEvery is far less than the four seconds for which a cell at full load keeps an arrival.
	followEvery  = 200 * time.Millisecond
	arrivalBytes = 8 + 8
	// drawTime is how long a walk waits for a cell that answers reads, and takes no writes.
	drawTime = 5 * time.Second
)

var (
	errOutrun = fmt.Errorf("%w: it keeps changing, and its cell has renamed more than the walk could follow; run the command again", ErrChanged)
	errLeapt  = fmt.Errorf("%w: it keeps changing, and its cell was recovered or admitted a monitor meanwhile; run the command again", ErrChanged)
)

// follower copies the rings of arrivals (spec/SPEC.md §8) of a tree's cells for as long as a walk lasts, since a ring soon forgets.
type follower struct {
	// bulk is not the walk's, so that it does not wait behind the listings.
	bulk *client.Bulk
	stop func()

	// mu guards the rest.
	mu    sync.Mutex
	rings map[int]*ring
	// log has the arrivals of all the cells, each cell's in order.
	log spool
	// gap, unless nil, says why the log lacks some. Nothing more is read then.
	gap error
}

// ring is how far one cell's has been read.
type ring struct {
	leap, cursor uint64
	// since is the number of some write that came after the follower began, or 0 while none is known.
	since uint64
}

// follow begins with the arrivals that come after it returns. If it draws, it knows each since from the start.
func follow(ctx context.Context, c *client.Client, top *Entry, draws bool) (*follower, error) {
	f := &follower{bulk: c.Bulk(), rings: map[int]*ring{}}
	for cell := range max(len(c.Cells()), meta.CellOf(top.Attr.Inode)+1) {
		if top.Attr.Inode != meta.Root && cell != meta.CellOf(top.Attr.Inode) {
			continue
		}
		moves, err := f.read(ctx, cell, math.MaxUint64, 1)
		if err != nil {
			return nil, err
		}
		f.rings[cell] = &ring{leap: moves.Leap, cursor: moves.Count}
	}
	if draws {
		f.draw(ctx)
	}
	ctx, cancel := context.WithCancel(ctx)
	var polling sync.WaitGroup
	polling.Go(func() { f.poll(ctx) })
	f.stop = func() {
		cancel()
		polling.Wait()
		f.log.close()
	}
	return f, nil
}

func (f *follower) draw(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, drawTime)
	defer cancel()
	var cells sync.WaitGroup
	for cell, r := range f.rings {
		cells.Go(func() { r.since, _ = f.bulk.Client().Draw(ctx, cell) }) // or else the first arrival gives one
	}
	cells.Wait()
}

func (f *follower) read(ctx context.Context, cell int, cursor uint64, limit uint32) (*meta.Moves, error) {
	reply, err := f.bulk.Do(ctx, &meta.Request{Op: meta.OpMoves, Flags: meta.Arrivals, At: meta.InCell(cell, meta.MaxNumber), Cursor: cursor, Limit: limit})
	if err != nil {
		return nil, err
	}
	return reply.Moves, nil
}

func (f *follower) poll(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(followEvery):
			_, _ = f.catchUp(ctx) // the next try begins where this one failed
		}
	}
}

// catchUp returns a length of the log within which lies every arrival from before the call, unless there is a gap.
func (f *follower) catchUp(ctx context.Context) (int64, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for cell, r := range f.rings {
		err := f.copyRing(ctx, cell, r)
		if err != nil {
			return 0, err
		}
	}
	return f.log.size(), nil
}

func (f *follower) copyRing(ctx context.Context, cell int, r *ring) error {
	for end := uint64(math.MaxUint64); f.gap == nil && r.cursor < end; {
		moves, err := f.read(ctx, cell, r.cursor, 0)
		switch {
		case err != nil:
			return err
		case moves.Leap != r.leap:
			f.gap = errLeapt
		case len(moves.Arrivals) == 0 && moves.Count != r.cursor:
			f.gap = errOutrun
		}
		for _, a := range moves.Arrivals {
			f.log.recent = binary.LittleEndian.AppendUint64(f.log.recent, a.Inode)
			f.log.recent = binary.LittleEndian.AppendUint64(f.log.recent, a.Directory)
		}
		f.log.spill()
		r.cursor += uint64(len(moves.Arrivals))
		end = min(end, moves.Count)
		if r.since == 0 && len(moves.Arrivals) > 0 {
			r.since = f.stampOf(ctx, moves.Arrivals[len(moves.Arrivals)-1])
		}
	}
	return nil
}

// stampOf returns the number of the write that made an arrival or of a later one, or 0 if the inode cannot be seen.
func (f *follower) stampOf(ctx context.Context, a meta.Arrival) uint64 {
	reply, err := f.bulk.Do(ctx, &meta.Request{Op: meta.OpStat, At: a.Inode})
	if err != nil {
		return 0
	}
	return reply.Attr.Version & meta.MaxNumber
}

// sinces returns a write's number for each cell of which one is known. Every inode from that on was made during the walk.
func (f *follower) sinces() map[int]uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	sinces := map[int]uint64{}
	for cell, r := range f.rings {
		if r.since != 0 {
			sinces[cell] = r.since
		}
	}
	return sinces
}

// lacking returns the gap.
func (f *follower) lacking() error {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.gap
}

// each goes through a part of the log, until do fails.
func (f *follower) each(from, to int64, do func(meta.Arrival) error) error {
	f.mu.Lock()
	log := f.log.from(from)
	f.mu.Unlock()
	var b [arrivalBytes]byte
	for ; from < to; from += arrivalBytes {
		_, err := io.ReadFull(log, b[:])
		if err != nil {
			return fmt.Errorf("the walk's temporary file: %w", err)
		}
		err = do(meta.Arrival{Inode: binary.LittleEndian.Uint64(b[:]), Directory: binary.LittleEndian.Uint64(b[8:])})
		if err != nil {
			return err
		}
	}
	return nil
}
