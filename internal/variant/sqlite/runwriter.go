package sqlite

import "ledgerline/internal/core/record"

const (
	// A run needs no journal, because nothing names it until it is whole.
	runSetup = `PRAGMA page_size = 4096; PRAGMA journal_mode = OFF; PRAGMA synchronous = FULL;
		PRAGMA locking_mode = EXCLUSIVE; PRAGMA cache_size = 48;
		BEGIN; CREATE TABLE blocks (id INTEGER PRIMARY KEY, data BLOB NOT NULL)`
	blocksPerSync = stepBytes / pageBytes
)

// runWriter writes one run from changes in ascending order.
type runWriter struct {
	dir    string
	id     uint64
	insert statement
	rest   func() // follows each sync
	summary
	keys    *filterBuilder // nil for a run with no filter
	builder blockBuilder
	block   []byte
	gap     int // the deletions of one directory's entries that end with the last key

	cache  *blockCache
	frames []uint32 // where the cache has each block, or 0
}

func createRun(dir string, id uint64, filtered bool, cache *blockCache, rest func()) (*runWriter, error) {
	c, err := connect(runPath(dir, id), forWriting, runSetup)
	if err != nil {
		return nil, err
	}
	w := &runWriter{dir: dir, id: id, cache: cache, rest: rest}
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
	h := hashKey(c.Key)
	if w.parts() == 0 || !w.builder.add(c, h) {
		if err := w.endBlock(); err != nil {
			return err
		}
		w.addFence(c.Key[:min(sharedPrefix(w.lastKey, c.Key)+1, len(c.Key))])
		w.builder.add(c, h)
	}
	if w.count(c); w.keys != nil {
		w.keys.add(c.Key, h)
	}
	w.lastKey = append(w.lastKey[:0], c.Key...)
	return nil
}

func (w *runWriter) count(c *record.Change) {
	if !c.Deleted {
		w.puts, w.gap = w.puts+1, 0
		return
	}
	if w.deletions++; c.Key[0] != tableEntry || sharedPrefix(w.lastKey, c.Key) < groupBytes {
		w.gap = 0
	}
	w.gap++
	w.longestGap = max(w.longestGap, w.gap)
}

func (w *runWriter) endBlock() error {
	if w.builder.isEmpty() {
		return nil
	}
	row := w.parts() - 1
	w.block = w.builder.build(w.block)
	w.weight += len(w.block)
	if residentIndex(w.lastKey[0]) < 0 { // nobody looks up a saved resident
		w.frames = append(w.frames, w.cache.put(w.cache.spare(), w.id, row, w.block))
	}
	w.block = appendChecksum(w.id, int64(row), w.block)
	if err := w.insert.insert(int64(row), w.block); err != nil || w.parts()%blocksPerSync != 0 {
		return err
	}
	defer w.rest()
	return w.insert.exec("COMMIT; BEGIN")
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
	defer w.rest()
	return r, w.insert.exec("COMMIT")
}

// close must be called whether or not the run was finished.
func (w *runWriter) close() {
	w.insert.finalize()
	w.insert.close()
}
