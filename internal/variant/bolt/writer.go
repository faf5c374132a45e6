package bolt

import (
	"cmp"
	"time"
)

// How fast a run is written. Journals share the disk, and each of their syncs waits
// for whatever was just written, so even an urgent run leaves gaps between its steps.
const (
	relaxedBytesPerSecond = 32 << 20
	urgentBytesPerSecond  = 256 << 20
)

// runWriter writes a run to new files. After an error it does nothing more, and
// what it wrote is removed by the next Open.
type runWriter struct {
	store    *store
	isUrgent func() bool
	awake    time.Time // when it last rested

	run    run
	file   *fileWriter // nil between files
	number uint64      // of that file
	err    error
}

// writeRun writes runs, newest first, as one.
func (s *store) writeRun(runs []*run, deletions deletionPolicy, isUrgent func() bool) (*run, error) {
	w := runWriter{store: s, isUrgent: isUrgent, awake: time.Now()}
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
	w.rest(s.bytes)
}

// rest keeps the pace after writing so many bytes, and gives up if the store is closing.
func (w *runWriter) rest(bytes int) {
	due := time.Duration(bytes) * time.Second / relaxedBytesPerSecond
	if w.isUrgent() {
		due = time.Duration(bytes) * time.Second / urgentBytesPerSecond
	}
	if w.store.isStopping() {
		w.err = cmp.Or(w.err, errClosed)
	} else if left := due - time.Since(w.awake); left > 0 {
		w.err = cmp.Or(w.err, w.store.sleep(left))
	}
	w.awake = time.Now()
}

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
