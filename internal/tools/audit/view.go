package audit

import (
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"os"
	"runtime"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"ledgerline/blob"
	"ledgerline/meta"
)

// view is a chain as it was at one moment, with the pages that its cell still held as further segments. It must be closed.
type view struct {
	*chain
	// archived is the last segment of the chain, and end the last of all.
	archived, end header
	tail          []*io.SectionReader
	// damaged are the segments that a search could not read.
	damaged []uint64

	// mu guards the rest while the view is being made.
	mu      sync.Mutex
	tables  []table
	closers []io.Closer
	// scratch holds the tail, and the entries for all that the index lacks.
	scratch *os.File
	spooled int64
}

// view includes the events of every write that was confirmed before the call.
func (l *Log) view(ctx context.Context, name string) (v *view, err error) {
	v = &view{chain: l.chain(l.Client.Bulk(), name)}
	v.scratch, err = blob.NewScratch()
	if err != nil {
		return nil, err
	}
	v.closers = append(v.closers, v.scratch)
	state := new(meta.Audit)
	if name != inventories {
		state, err = l.Client.Audit(ctx, v.cell)
	}
	for isOvertaken := err == nil; isOvertaken; {
		isOvertaken, err = v.readTail(ctx, l, state)
	}
	if err != nil {
		v.close()
		return nil, err
	}
	return v, nil
}

func (v *view) close() {
	for _, closer := range v.closers {
		closer.Close()
	}
}

// readTail reads the pages below a state's Next. It reports whether an archiver has taken some first, so that it must begin again.
func (v *view) readTail(ctx context.Context, l *Log, state *meta.Audit) (isOvertaken bool, err error) {
	last, err := v.last(ctx)
	v.archived, v.end, v.tail, v.tables, v.spooled = last.header, last.header, nil, nil, 0
	if err != nil || state.Next == 0 {
		return false, err
	}
	hasGrown := func() bool {
		later, _, _ := v.after(ctx, last.Number) // in doubt the gap or the failure is shown
		return later != 0
	}
	d, err := newDraft(ctx, l.Client, v.cell, last.header)
	if err == nil && d.Break == missing && hasGrown() {
		return true, nil
	}
	for ; err == nil && (d.Next < state.Next || d.Break != ""); d = draftAfter(l.Client, v.cell, d.header) {
		err = d.fill(ctx, state.Next)
		if err == nil {
			err = v.addToTail(&d.segment)
		}
	}
	if errors.Is(err, meta.CursorExpired) && hasGrown() {
		return true, nil
	}
	return false, err
}

func (v *view) addToTail(s *segment) error {
	s.Format = segmentFormat
	keys, err := keysOf(s, v.cell)
	if err != nil {
		return err
	}
	contents, err := v.spool(s.encode())
	if err != nil {
		return err
	}
	v.tail, v.end = append(v.tail, contents), s.header
	return v.addKeys(s.Number, keys)
}

func (v *view) spool(data []byte) (*io.SectionReader, error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	_, err := v.scratch.WriteAt(data, v.spooled)
	v.spooled += int64(len(data))
	return io.NewSectionReader(v.scratch, v.spooled-int64(len(data)), int64(len(data))), err
}

func (v *view) addKeys(number uint64, keys []key) error {
	entries, err := v.spool(encodeEntries(keys))
	v.addTable(table{number, entries}, io.NopCloser(nil))
	return err
}

func (v *view) addTable(t table, closer io.Closer) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.tables = append(v.tables, t)
	v.closers = append(v.closers, closer)
}

func atOnce() int { return min(runtime.GOMAXPROCS(0), 8) }

// openIndex comes before find. It reads the segments themselves where the index is missing or damaged.
func (v *view) openIndex(ctx context.Context) error {
	used, _, err := v.runs(ctx)
	if err != nil {
		return err
	}
	var opening errgroup.Group
	opening.SetLimit(atOnce())
	for i, r := range used {
		opening.Go(func() error {
			t, closer, err := v.open(ctx, r)
			if v.index.isDamage(ctx, err) {
				used[i] = nil
				return nil
			}
			if err == nil {
				v.addTable(t, closer)
			}
			return err
		})
	}
	err = opening.Wait()
	if err != nil {
		return err
	}
	for _, number := range uncovered(slices.DeleteFunc(used, func(r *run) bool { return r == nil }), v.archived.Number) {
		opening.Go(func() error {
			keys, err := v.loadKeys(ctx, number)
			if err != nil {
				return err
			}
			return v.addKeys(number, keys)
		})
	}
	return opening.Wait()
}

// find returns the numbers of the segments that have any of some keys, ascending.
func (v *view) find(keys []key) ([]uint64, error) {
	found := make([][]uint64, len(v.tables))
	var finding errgroup.Group
	finding.SetLimit(atOnce())
	for i, t := range v.tables {
		finding.Go(func() error {
			for _, k := range keys {
				numbers, err := t.find(k)
				if err != nil {
					return err
				}
				found[i] = append(found[i], numbers...)
			}
			return nil
		})
	}
	err := finding.Wait()
	// The index may have grown since the view was made. Its segments then only stand for the tail's of the same numbers.
	all := slices.DeleteFunc(slices.Concat(found...), func(number uint64) bool { return number > v.end.Number })
	slices.Sort(all)
	return slices.Compact(all), err
}

// loaded is a segment, or why it cannot be had.
type loaded struct {
	*segment
	number uint64
	err    error
}

// each yields some segments in order, and loads several ahead.
func (v *view) each(ctx context.Context, numbers []uint64) iter.Seq[loaded] {
	return func(yield func(loaded) bool) {
		var ahead []chan loaded
		for next := 0; next < len(numbers) || len(ahead) > 0; ahead = ahead[1:] {
			for ; next < len(numbers) && len(ahead) < atOnce(); next++ {
				result, number := make(chan loaded, 1), numbers[next]
				ahead = append(ahead, result)
				go func() {
					s, err := v.segment(ctx, number)
					result <- loaded{s, number, err}
				}()
			}
			if !yield(<-ahead[0]) {
				return
			}
		}
	}
}

func (v *view) segment(ctx context.Context, number uint64) (*segment, error) {
	if number <= v.archived.Number {
		return v.load(ctx, number)
	}
	spooled := v.tail[number-v.archived.Number-1]
	var contents bytes.Buffer
	_, err := contents.ReadFrom(io.NewSectionReader(spooled, 0, spooled.Size()))
	if err != nil {
		return nil, err
	}
	return decodeSegment(contents.Bytes())
}

func numbersThrough(first, last uint64) (numbers []uint64) {
	for number := first; number <= last; number++ {
		numbers = append(numbers, number)
	}
	return numbers
}
