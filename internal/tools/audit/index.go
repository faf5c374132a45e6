package audit

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"slices"

	"ledgerline/blob"
)

const (
	// fanIn runs of one length are merged, so a search reads a few dozen however long the log is.
	fanIn = 16
	// maxRunBytes bounds the time for which a merge keeps new segments from being indexed.
	maxRunBytes = 1 << 30
)

// keepIndex indexes what the index lacks, at once and whenever the chain has grown.
func (c *chain) keepIndex(ctx context.Context, grown <-chan struct{}) error {
	for {
		isBusy, err := c.mendIndex(ctx)
		if err != nil {
			return err
		}
		if isBusy {
			continue
		}
		select {
		case <-grown:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// mendIndex does a part of the work that is due, and reports whether there was any.
func (c *chain) mendIndex(ctx context.Context) (bool, error) {
	used, merged, err := c.runs(ctx)
	for i := 0; err == nil && i < len(merged); i++ {
		err = c.index.remove(ctx, merged[i].name())
	}
	if err != nil {
		return false, err
	}
	for i := range max(len(used)-fanIn+1, 0) {
		if areMergeable(used[i : i+fanIn]) {
			return true, c.merge(ctx, used[i:i+fanIn])
		}
	}
	last, _, err := c.lastNumber(ctx)
	if err != nil {
		return false, err
	}
	lacking := uncovered(used, last)
	for i := 0; err == nil && i < min(len(lacking), fanIn); i++ {
		err = c.indexSegment(ctx, lacking[i])
	}
	return len(lacking) > 0, err
}

// loadKeys gives a damaged segment the keys that have every search come upon it.
func (c *chain) loadKeys(ctx context.Context, number uint64) (keys []key, err error) {
	s, err := c.load(ctx, number)
	if err == nil {
		keys, err = keysOf(s, c.cell)
	}
	if c.segments.isDamage(ctx, err) {
		return []key{gapKey, unreadKey}, nil
	}
	return keys, err
}

func (c *chain) indexSegment(ctx context.Context, number uint64) error {
	keys, err := c.loadKeys(ctx, number)
	if err != nil {
		return err
	}
	entries := encodeEntries(keys)
	_, err = c.index.deposit(ctx, (&run{first: number, count: 1}).name(), bytes.NewReader(entries), int64(len(entries)), nil)
	return err
}

func areMergeable(runs []*run) bool {
	first, count := runs[0].first, runs[0].count
	var size uint64
	for i, r := range runs {
		if r.count != count || r.first != first+uint64(i)*count {
			return false
		}
		size += r.file.Size
	}
	return (first-1)%(fanIn*count) == 0 && size <= maxRunBytes && fanIn*count <= offsetMask+1
}

// merge removes a run that is damaged, so that it is made again.
func (c *chain) merge(ctx context.Context, runs []*run) error {
	whole := &run{first: runs[0].first, count: fanIn * runs[0].count}
	var readers []*entryReader
	for _, r := range runs {
		err := c.index.store.Check(ctx, &r.file, nil)
		if c.index.isDamage(ctx, err) {
			return cmp.Or(c.index.remove(ctx, r.name()), fmt.Errorf("%s of the index will be made again: %w", r.name(), err))
		}
		t, closer, err := c.open(ctx, r)
		if err != nil {
			return err
		}
		defer closer.Close()
		reader, err := t.readFrom(whole.first)
		if err != nil {
			return err
		}
		readers = append(readers, reader)
	}
	scratch, err := blob.NewScratch()
	if err != nil {
		return err
	}
	defer scratch.Close()
	size, err := mergeEntries(scratch, readers)
	if err == nil {
		_, err = c.index.deposit(ctx, whole.name(), scratch, size, nil)
	}
	return err
}

func mergeEntries(to io.Writer, readers []*entryReader) (size int64, err error) {
	out := bufio.NewWriterSize(to, 1<<20)
	isOver := func(r *entryReader) bool { return r.isOver }
	for readers = slices.DeleteFunc(readers, isOver); len(readers) > 0 && err == nil; size += entryBytes {
		least := readers[0]
		for _, r := range readers[1:] {
			if r.entry < least.entry {
				least = r
			}
		}
		_, _ = out.Write(binary.BigEndian.AppendUint64(out.AvailableBuffer(), least.entry)) // Flush reports a failure
		err = least.advance()
		if least.isOver {
			readers = slices.DeleteFunc(readers, isOver)
		}
	}
	return size, cmp.Or(err, out.Flush())
}
