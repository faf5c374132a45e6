package bolt

import (
	"bytes"

	"ledgerline/internal/core/record"
)

// A cursor yields ascending changes. Each is valid until the following call.
type cursor interface {
	// next returns nil at the end, or after an error.
	next() (*record.Change, error)
}

// A cursor reads more at a time the further it goes.
const (
	minReadAheadBytes = 4 << 10
	maxReadAheadBytes = 128 << 10
	warmAheadBytes    = 2 * nameBlockBytes
)

// runCursor is a cursor on a run.
type runCursor struct {
	following []*segment // those after body
	body      *segmentBody
	nextBlock int
	block     decoder
	start     []byte // keys below it are skipped; nil once it is reached
	window    window
	change    record.Change

	inode          uint64 // of change, in a segment of inodes
	readAheadBytes int
	sweeping       bool // it stays out of the mapping, which so costs a standby no memory
}

// seek puts the cursor before the first key of r that is at least start.
func (c *runCursor) seek(r *run, start []byte) {
	*c = runCursor{
		following: r.segments[r.findSegment(start, headOf(start)):], start: start, readAheadBytes: minReadAheadBytes,
		window: window{data: c.window.data}, change: record.Change{Key: c.change.Key[:0]},
	}
}

func (c *runCursor) next() (*record.Change, error) {
	for {
		if !c.block.more() {
			if err := c.enterBlock(); err != nil || !c.block.more() {
				return nil, err
			}
		}
		c.decode()
		if c.start == nil {
			return &c.change, nil
		}
		if bytes.Compare(c.change.Key, c.start) >= 0 {
			c.start = nil
			return &c.change, nil
		}
	}
}

func (c *runCursor) decode() {
	d := &c.block
	if c.body.ofInodes {
		c.inode += d.uint()
		c.change.Key = appendKey(c.change.Key[:0], tableInode, c.inode, "")
	} else {
		shared := d.uint()
		c.change.Key = append(c.change.Key[:shared], d.bytes()...)
	}
	value, found := d.value()
	c.change.Value, c.change.Deleted = value, found == absent
}

// enterBlock moves to the next block, if there is one.
func (c *runCursor) enterBlock() (err error) {
	if c.body == nil || c.nextBlock == c.body.blockCount() {
		if len(c.following) == 0 {
			return nil
		}
		s := c.following[0]
		if c.body, err = s.load(); err != nil {
			return err
		}
		c.following, c.nextBlock = c.following[1:], c.body.findBlock(c.start)
	}
	b, i := c.body, c.nextBlock
	c.nextBlock, c.inode = i+1, b.blockInode(i)
	if b.file == nil || !c.sweeping && b.isInPlace() {
		warmAll(b.blocks[b.blockStart(i):min(b.blockStart(i)+warmAheadBytes, len(b.blocks))])
		c.block, err = b.blockInPlace(i)
		return err
	}
	if !c.window.holds(b, i) {
		count := c.readAheadBytes*b.blockCount()/len(b.blocks) + 1
		c.readAheadBytes = min(2*c.readAheadBytes, maxReadAheadBytes)
		if err := c.window.read(b, blockRange{i, min(i+count, b.blockCount())}); err != nil {
			return err
		}
	}
	c.block, err = c.window.block(i)
	return err
}

// merger reads several cursors as one. Where they share a key, the one that was
// added first wins.
type merger struct {
	// sources are ordered by key, then by age. Exhausted ones are removed.
	sources []source
	added   int
	started bool // sources[0] has been returned
	err     error
}

type source struct {
	change *record.Change
	cursor cursor
	age    int
}

// sweep returns a merger for a long read of runs, newest first, from start.
func sweep(runs []*run, start []byte) *merger {
	m := new(merger)
	for _, r := range runs {
		c := new(runCursor)
		c.seek(r, start)
		c.sweeping, c.readAheadBytes = true, maxReadAheadBytes/4
		m.add(c)
	}
	return m
}

func (m *merger) reset() { *m = merger{sources: m.sources[:0]} }

// add adds a cursor that is older than those before it.
func (m *merger) add(c cursor) {
	m.sources = append(m.sources, source{})
	copy(m.sources[1:], m.sources)
	m.sources[0] = source{cursor: c, age: m.added}
	m.added++
	m.advance(0)
}

// next returns the next change, which may be a deletion, or nil at the end or
// after an error.
func (m *merger) next() *record.Change {
	if m.started && len(m.sources) > 0 {
		for len(m.sources) > 1 && bytes.Equal(m.sources[0].change.Key, m.sources[1].change.Key) {
			m.advance(1)
		}
		m.advance(0)
	}
	m.started = true
	if len(m.sources) == 0 || m.err != nil {
		return nil
	}
	return m.sources[0].change
}

// advance steps source i, and moves it back to its place.
func (m *merger) advance(i int) {
	s := m.sources
	change, err := s[i].cursor.next()
	if change == nil {
		if err != nil {
			m.err = err
		}
		m.sources = append(s[:i], s[i+1:]...)
		return
	}
	s[i].change = change
	for ; i+1 < len(s); i++ {
		order := bytes.Compare(change.Key, s[i+1].change.Key)
		if order < 0 || order == 0 && s[i].age < s[i+1].age {
			return
		}
		s[i], s[i+1] = s[i+1], s[i]
	}
}
