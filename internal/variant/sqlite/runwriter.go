package sqlite

import (
	"encoding/binary"

	"ledgerline/internal/record"
)

const (
	// A run needs no journal, because nothing names it until it is whole.
	runSetup = `PRAGMA page_size = 4096; PRAGMA journal_mode = OFF; PRAGMA synchronous = FULL;
		PRAGMA locking_mode = EXCLUSIVE; PRAGMA cache_size = 48;
		BEGIN; CREATE TABLE blocks (id INTEGER PRIMARY KEY, data BLOB NOT NULL)`
	// blocksPerSync keeps dirty pages few, since the journals' syncs share the
	// disk and would wait behind them.
	blocksPerSync = 512
)

// runWriter writes one run from changes in ascending order.
type runWriter struct {
	dir    string
	id     uint64
	insert statement
	summary
	keys     *filterBuilder // nil for a run with no filter
	block    encoder
	restarts int    // in the block
	last     []byte // the last key added

	cache  *blockCache
	frames []uint32 // where the cache has each block, or 0
}

func createRun(dir string, id uint64, filtered bool, cache *blockCache) (*runWriter, error) {
	c, err := connect(runPath(dir, id), forWriting, runSetup)
	if err != nil {
		return nil, err
	}
	w := &runWriter{dir: dir, id: id, cache: cache}
	w.starts = []uint32{0}
	if filtered {
		w.keys = new(filterBuilder)
	}
	if w.insert, err = c.prepare("INSERT INTO blocks VALUES (?, ?)"); err != nil {
		c.close()
		return nil, err
	}
	return w, nil
}

func (w *runWriter) add(c *record.Change) error {
	const longestHeader = 7
	shared := sharedPrefix(w.last, c.Key)
	if len(w.block) > 0 && len(w.block)+longestHeader+len(c.Key)+len(c.Value) > blockBytes {
		if err := w.endBlock(); err != nil {
			return err
		}
	}
	if len(w.block) == 0 {
		w.text = append(w.text, c.Key[:min(shared+1, len(c.Key))]...)
		w.starts = append(w.starts, uint32(len(w.text)))
		w.block, w.restarts, shared = append(w.block, make([]byte, restartTableBytes)...), 0, 0
	} else if w.restarts < restarts && len(w.block) >= (w.restarts+1)*restartSpacing {
		binary.BigEndian.PutUint16(w.block[2*w.restarts:], uint16(len(w.block)))
		w.restarts, shared = w.restarts+1, 0
	}
	w.block = appendToBlock(w.block, shared, c)
	w.last = append(w.last[:shared], c.Key[shared:]...)
	if c.Deleted {
		w.deletions++
	} else {
		w.puts++
	}
	if w.keys != nil {
		w.keys.add(c.Key)
	}
	return nil
}

func (w *runWriter) endBlock() error {
	row := int64(w.blocks() - 1)
	w.weight += len(w.block)
	if residentIndex(w.last[0]) < 0 { // nobody looks up a saved resident
		w.frames = append(w.frames, w.cache.put(w.cache.spare(), w.id, int(row), w.block))
	}
	w.block = appendChecksum(w.id, row, w.block)
	err := w.insert.insert(row, w.block)
	w.block = w.block[:0]
	if err == nil && w.blocks()%blocksPerSync == 0 {
		err = w.insert.exec("COMMIT; BEGIN")
	}
	return err
}

// finish syncs the run, which must have at least one change.
func (w *runWriter) finish() (*run, error) {
	if err := w.endBlock(); err != nil {
		return nil, err
	}
	if w.keys != nil {
		w.filter = w.keys.build()
	}
	encoded := appendChecksum(w.id, summaryRow, w.encode())
	if err := w.insert.insert(summaryRow, encoded); err != nil {
		return nil, err
	}
	r := newRun(w.dir, w.id, decodeSummary(encoded), w.cache)
	for row, frame := range w.frames {
		r.frames[row].Store(frame)
	}
	return r, w.insert.exec("COMMIT")
}

// close must be called whether or not the run was finished.
func (w *runWriter) close() {
	w.insert.finalize()
	w.insert.close()
}
