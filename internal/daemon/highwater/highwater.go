// Package highwater keeps a few bytes that say how far a node has got, in such a way that no old copy can
// pass for them (journal/high-water-marks.md).
//
// A mark is sealed to one file and one boot of its machine. So it is void once its folder has been restored
// from a copy, and once a power cut or a snapshot of the machine can have taken its last writes.
package highwater

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	fileName = "high-water"
	// anchorSuffix names an empty file beside it. Only a restore touches that, so its time of change is part of the seal.
	anchorSuffix = ".anchor"
	// maxBytes is more than any mark with its seal.
	maxBytes = 512
	// A mark is written at most once in restTime, or in retryTime while that fails.
	restTime  = 2 * time.Millisecond
	retryTime = time.Second
)

var bootID = sync.OnceValues(func() ([]byte, error) { return os.ReadFile("/proc/sys/kernel/random/boot_id") })

// sealed returns a mark as a file holds it. It reports whether a write was the last change of that file, which it is not after a restore in place.
func sealed(file *os.File, mark []byte) (contents []byte, lastWritten bool, err error) {
	boot, err := bootID()
	if err != nil {
		return nil, false, err
	}
	var stat, anchor unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, file.Name()+anchorSuffix, 0, unix.STATX_CTIME, &anchor)
	if err != nil {
		return nil, false, err
	}
	err = unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &stat)
	seal := sha256.Sum256(fmt.Appendf(nil, "%s %d %d %d %d %d %x", boot, stat.Ino, stat.Btime.Sec, stat.Btime.Nsec, anchor.Ctime.Sec, anchor.Ctime.Nsec, mark))
	return slices.Concat(seal[:], mark), stat.Mtime == stat.Ctime, err
}

// Read returns the mark in a node's folder, or nil if there is none that can be believed.
func Read(dir string) []byte {
	file, err := os.Open(filepath.Join(dir, fileName))
	if err != nil {
		return nil
	}
	defer file.Close()
	found, err := io.ReadAll(io.LimitReader(file, maxBytes))
	if err != nil || len(found) <= sha256.Size {
		return nil
	}
	mark := found[sha256.Size:]
	wanted, lastWritten, err := sealed(file, mark)
	if err != nil || !lastWritten || !bytes.Equal(found, wanted) {
		return nil
	}
	return mark
}

// Write replaces the mark in a node's folder. All of one node's marks have the same length.
func Write(dir string, mark []byte) error {
	file, err := os.OpenFile(filepath.Join(dir, fileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if err = ensureAnchor(file.Name() + anchorSuffix); err != nil {
		return err
	}
	contents, _, err := sealed(file, mark)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(contents, 0); err != nil || info.Size() == int64(len(contents)) {
		return err
	}
	// The file takes its block now, so that later marks fit on a full disk.
	return errors.Join(file.Truncate(int64(len(contents))), file.Sync())
}

func ensureAnchor(name string) error {
	anchor, err := os.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, os.ErrExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return errors.Join(anchor.Sync(), anchor.Close())
}

// Keeper writes a node's marks in the background, since its actor must not wait for a disk.
type Keeper struct {
	dir string

	mu     sync.Mutex
	newest []byte
	// owed is set until the newest is being written, and busy while a goroutine sees to that.
	owed, busy bool
}

// NewKeeper writes nothing yet.
func NewKeeper(dir string) *Keeper { return &Keeper{dir: dir} }

// Keep returns at once.
func (k *Keeper) Keep(mark []byte) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.newest = append(k.newest[:0], mark...)
	k.owed = true
	if !k.busy {
		k.busy = true
		go k.write()
	}
}

func (k *Keeper) next(again bool) []byte {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.busy = k.owed || again
	k.owed = false
	if !k.busy {
		return nil
	}
	return slices.Clone(k.newest)
}

func (k *Keeper) write() {
	failed := false
	for mark := k.next(false); mark != nil; mark = k.next(failed) {
		rest := restTime
		err := Write(k.dir, mark)
		if err != nil {
			rest = retryTime
			_ = os.Remove(filepath.Join(k.dir, fileName)) // no mark is better than a low one, and nothing else can be done
		}
		if err != nil && !failed {
			slog.Warn("the high-water mark cannot be written", "error", err)
		}
		failed = err != nil
		time.Sleep(rest)
	}
}
