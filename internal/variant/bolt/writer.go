package bolt

import (
	"cmp"
	"time"
)

// runWriter writes a run to new files. After an error it does nothing more, and
// what it wrote is removed by the next Open.
type runWriter struct {
	store *store
	paced bool      // whether it yields the disk and the processor when it can
	awake time.Time // when it last did so

	run    run
	file   *fileWriter // nil between files
	number uint64      // of that file
	err    error
}

// merge writes runs, newest first, as one.
func (w *runWriter) merge(runs []*run, deletions deletionPolicy) (*run, error) {
	var b segmentBuilder
	m := sweep(runs, nil)
	for c := m.next(); c != nil && w.err == nil; c = m.next() {
		if c.Deleted && deletions == dropDeletions {
			continue
		}
		if !b.accepts(c.Key) {
			w.add(b.finish())
		}
		b.put(c)
	}
	if !b.empty() {
		w.add(b.finish())
	}
	w.run.history, w.err = historyOf(runs), cmp.Or(w.err, m.err)
	return w.finish()
}

// add appends a segment that is in memory.
func (w *runWriter) add(s *segment) {
	if w.err == nil && w.file == nil {
		w.number = w.store.lastFile.Add(1)
		w.file, w.err = createFile(w.store.dir, w.number)
	}
	if w.err == nil {
		w.err = w.file.add(s)
	}
	if w.err == nil && w.file.bytes >= fileBytes {
		w.endFile()
	}
	w.rest()
}

// rest gives up if the store is closing. A paced writer also sleeps as long as
// it has worked, unless runs are piling up.
func (w *runWriter) rest() {
	if w.store.isStopping() {
		w.err = cmp.Or(w.err, errClosed)
	} else if w.paced && len(w.store.view.Load().disk) <= relaxedRuns {
		time.Sleep(min(time.Since(w.awake), maxRest))
	}
	w.awake = time.Now()
}

// maxRest keeps a stalled sync from being followed by an equal stall.
const maxRest = 50 * time.Millisecond

func (w *runWriter) endFile() {
	w.err = cmp.Or(w.err, w.file.finish())
	w.file = nil
	if w.err != nil {
		return
	}
	var f *file
	if f, w.err = openFile(w.store.dir, w.number); w.err == nil {
		w.run.addFile(f)
	}
}

// finish returns the run, with its files open.
func (w *runWriter) finish() (*run, error) {
	if w.file != nil {
		w.endFile()
	}
	if w.err != nil {
		closeFiles(w.run.files)
		return nil, w.err
	}
	written := w.run
	return &written, nil
}
