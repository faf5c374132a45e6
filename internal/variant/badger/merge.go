package badger

import (
	"bytes"
	"slices"

	"ledgerline/internal/core/record"
)

// A cursor reads this many blocks at first, enough for most directories, and
// four times as many each time after.
const (
	firstReadBlocks = 4
	maxReadBlocks   = 256
)

// cursor goes through one layer of a chapter: a run, a patch, or else a batch.
type cursor struct {
	record.Change // the one that it is on

	batch record.Batch // what remains

	patch *patch
	marks []landmark // those that remain

	run        *run
	audits     bool
	buffer     []byte
	block      block
	unread     []byte // the blocks from next on that have been read
	next       int
	readBlocks int
	key, value []byte
}

// advance moves to the next change, and reports whether there is one.
func (c *cursor) advance() (bool, error) {
	switch {
	case len(c.batch) > 0:
		c.batch = takeChange(&c.Change, c.batch)
	case len(c.marks) > 0:
		c.patch.read(&c.Change, c.marks[0])
		c.marks = c.marks[1:]
	case c.run != nil:
		return c.advanceInRun()
	default:
		return false, nil
	}
	return true, nil
}

func (c *cursor) advanceInRun() (bool, error) {
	if len(c.block.keys) == 0 {
		if ok, err := c.nextBlock(); !ok {
			return false, err
		}
	}
	shared, suffix, valueBytes := c.block.next()
	c.key = append(c.key[:shared], suffix...)
	if c.value, c.Deleted = c.value[:0], valueBytes == 0; !c.Deleted {
		packed := storedValue{c.block.values.take(valueBytes), c.block.template}
		c.value = packed.appendTo(c.value)
	}
	c.Key, c.Value = c.key, c.value
	return true, nil
}

func (c *cursor) nextBlock() (ok bool, err error) {
	blocks := len(c.run.blocks.list)
	if c.next == blocks {
		return false, nil
	}
	switch {
	case len(c.unread) > 0:
	case c.run.resident != nil && !c.audits:
		c.unread = c.run.resident[c.run.start(c.next):]
	default:
		if c.buffer, err = c.run.read(c.buffer, c.next, min(c.next+c.readBlocks, blocks)); err != nil {
			return false, err
		}
		c.unread, c.readBlocks = c.buffer, min(4*c.readBlocks, maxReadBlocks)
	}
	c.block, c.unread = decodeBlock(c.unread), c.unread[c.run.start(c.next+1)-c.run.start(c.next):]
	c.next++
	return true, nil
}

// merger lays layers of a chapter over one another. Its memory is reused.
type merger struct {
	cursors [4]cursor
	open    []*cursor // those that are on a change, the newest layer first
	start   []byte
	passed  []byte // the last key of a scan, which goes on from there if its chapter moves
	reader  reader // for seeking
	audits  bool   // reads Badger's files even where a run is resident
	err     error
}

// begin drops all layers. Those that are added are merged from start, which
// must lie in their chapter.
func (m *merger) begin(start []byte) {
	m.open, m.start, m.err, m.reader.values = m.open[:0], start, nil, m.reader.values[:0]
}

// vacant returns the cursor for the next layer, with nothing left but its buffers.
func (m *merger) vacant() *cursor {
	c := &m.cursors[len(m.open)]
	*c = cursor{buffer: c.buffer, key: c.key, value: c.value}
	return c
}

func (m *merger) addBatch(changes record.Batch) {
	c := m.vacant()
	c.batch = changes
	m.add(c)
}

func (m *merger) addPatch(p *patch, skip int) {
	if p != nil && p.changes > 0 {
		c := m.vacant()
		i, _ := p.seek(m.start, skip)
		c.patch, c.marks = p, p.order.list[i:]
		m.add(c)
	}
}

func (m *merger) addRun(r *run) {
	if r.changes > 0 && m.err == nil {
		c := m.vacant()
		c.run, c.readBlocks, c.audits = r, firstReadBlocks, m.audits
		if c.next, m.err = r.seek(&m.reader, m.start); m.err == nil {
			m.add(c)
		}
	}
}

func (m *merger) add(c *cursor) {
	for m.advance(c) {
		if bytes.Compare(c.Key, m.start) >= 0 {
			m.open = append(m.open, c)
			return
		}
	}
}

func (m *merger) advance(c *cursor) bool {
	ok, err := c.advance()
	if err != nil {
		m.err = err
	}
	return ok
}

// each yields the newest change to each key, ascending, and reports whether it came to the end.
func (m *merger) each(yield func(*record.Change) bool) (ended bool, err error) {
	for len(m.open) > 0 && m.err == nil {
		lowest, tied := 0, uint(1) // a bit for each cursor on the lowest key
		for i := 1; i < len(m.open); i++ {
			if order := bytes.Compare(m.open[i].Key, m.open[lowest].Key); order < 0 {
				lowest, tied = i, 1<<i
			} else if order == 0 {
				tied |= 1 << i
			}
		}
		if !yield(&m.open[lowest].Change) {
			return false, nil
		}
		for i := len(m.open) - 1; i >= lowest; i-- {
			if tied&(1<<i) != 0 && !m.advance(m.open[i]) {
				m.open = slices.Delete(m.open, i, i+1)
			}
		}
	}
	return m.err == nil, m.err
}
