package store

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
)

// traces say how the store has left its files, so that it can tell when somebody else has harmed one.
// They hold no times, which a backup program may change in a sound store.
type traces struct {
	// mu is held for the whole of a check, so that none compares a file with a trace of another moment.
	mu   sync.Mutex
	root rootTrace
	// The leaves have at least leavesBytes.
	leavesBytes int64
	// lastFrame is the header of the frame that was written last, at lastOffset. It is empty while the leaves change.
	lastFrame  []byte
	lastOffset int64
}

// A rootTrace tells roots apart, since the header in their front has the mark, the serial number and the secret.
type rootTrace struct {
	bytes int64
	front [128]byte
}

func (f *folder) traceOfRoot(name string) (trace rootTrace, err error) {
	file, err := os.Open(filepath.Join(f.dir, name))
	if err != nil {
		return trace, explainLoss(name, err)
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return trace, err
	}
	trace.bytes = info.Size()
	err = readSome(file, trace.front[:], 0)
	return trace, err
}

// readSome takes the end of the file for no error.
func readSome(file *os.File, into []byte, offset int64) error {
	_, err := file.ReadAt(into, offset)
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func explainLoss(name string, err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return corrupt("the file %q has been deleted", name)
	}
	return err
}

// findTraces takes the files of a store that is being opened as they are.
func (f *folder) findTraces() error {
	info, err := f.leaves.Stat()
	if err != nil {
		return err
	}
	f.left.leavesBytes = info.Size()
	f.left.root, err = f.traceOfRoot(rootName)
	return err
}

// renameRoot puts the next root in the place of the present one.
func (f *folder) renameRoot() error {
	trace, err := f.traceOfRoot(nextRootName)
	if err != nil {
		return err
	}
	f.left.mu.Lock()
	defer f.left.mu.Unlock()
	err = os.Rename(filepath.Join(f.dir, nextRootName), filepath.Join(f.dir, rootName))
	if err == nil {
		f.left.root = trace
	}
	return err
}

// beginChange comes before a change that leaves the leaves at most so long. That could hide a harm, as by filling a lost end with zeros.
func (f *folder) beginChange(maxBytes int64) error {
	f.left.mu.Lock()
	defer f.left.mu.Unlock()
	err := f.checkLeaves()
	if err == nil {
		f.left.leavesBytes = min(f.left.leavesBytes, maxBytes)
		f.left.lastFrame = nil
	}
	return err
}

func (f *folder) noteWrite(blocks []byte, offset int64) {
	f.left.mu.Lock()
	defer f.left.mu.Unlock()
	f.left.leavesBytes = max(f.left.leavesBytes, offset+int64(len(blocks)))
	f.left.lastFrame = bytes.Clone(blocks[:min(len(blocks), frameHeaderBytes)])
	f.left.lastOffset = offset
}

func (f *folder) checkFiles() error {
	f.left.mu.Lock()
	defer f.left.mu.Unlock()
	found, err := f.traceOfRoot(rootName)
	if err != nil {
		return err
	}
	if found != f.left.root {
		return corrupt("the file %q has been shortened or replaced", rootName)
	}
	return f.checkLeaves()
}

// checkLeaves is called under the lock of the traces.
func (f *folder) checkLeaves() error {
	named, err := os.Stat(filepath.Join(f.dir, leavesName))
	if err != nil {
		return explainLoss(leavesName, err)
	}
	opened, err := f.leaves.Stat()
	switch {
	case err != nil:
		return err
	case !os.SameFile(named, opened):
		return corrupt("the file %q has been replaced", leavesName)
	case opened.Size() < f.left.leavesBytes:
		return corrupt("the file %q has been shortened from %d bytes to %d", leavesName, f.left.leavesBytes, opened.Size())
	}
	found := make([]byte, len(f.left.lastFrame))
	err = readSome(f.leaves, found, f.left.lastOffset)
	if err == nil && !bytes.Equal(found, f.left.lastFrame) {
		return corrupt("the file %q has been overwritten", leavesName)
	}
	return err
}
