package highwater

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"
)

const (
	// reopenEvery is how soon a mark is back after its file was removed, or could not be written.
	reopenEvery = time.Second
	// abandonedAfter spares the mark of a folder that is only being moved or mounted.
	abandonedAfter = time.Hour
)

// Keeper writes the marks of one instance of a node. It waits for no disk.
type Keeper struct {
	path  string
	entry entry
	// file is nil while it cannot be written.
	file     *os.File
	openedAt time.Time
	failing  bool
	encoded  []byte
}

// Resume reads the mark of the instance that ran on a folder before this one, and takes it over.
func Resume(n Node, folder string, previous LastRun, instance uint64) (earlier []byte, mayBeLow bool, k *Keeper) {
	k = &Keeper{path: fmt.Sprint(n.stem(), os.Geteuid()), entry: entry{instance: instance, folder: folder}}
	earlier, mayBeLow = Read(n, previous)
	if earlier != nil {
		k.keep(earlier, mayBeLow)
	}
	return earlier, mayBeLow, k
}

// Keep replaces the mark, or else leaves none, since a low one would do harm.
func (k *Keeper) Keep(mark []byte) { k.keep(mark, false) }

func (k *Keeper) keep(mark []byte, mayBeLow bool) {
	if time.Since(k.openedAt) >= reopenEvery {
		k.reopen()
	}
	if k.file == nil {
		return
	}
	k.entry.mark, k.entry.mayBeLow = mark, mayBeLow
	k.encoded = k.entry.append(k.encoded[:0])
	_, err := k.file.WriteAt(k.encoded, 0)
	if err != nil {
		k.fail(err)
		return
	}
	k.failing = false
}

func (k *Keeper) reopen() {
	k.close()
	k.openedAt = time.Now()
	var err error
	k.file, err = openOwn(k.path, os.O_WRONLY|os.O_CREATE)
	if err != nil {
		k.fail(err)
	}
}

func (k *Keeper) close() {
	if k.file != nil {
		k.file.Close()
		k.file = nil
	}
}

func (k *Keeper) fail(err error) {
	k.close()
	_ = os.Remove(k.path) // if it stays it is another user's, and so void
	if !k.failing {
		slog.Warn("the high-water mark cannot be written", "error", err)
	}
	k.failing = true
}

// Tidy removes this user's old marks of folders that are gone.
func Tidy() {
	paths, _ := filepath.Glob(filepath.Join(memoryDir, prefix+"*")) // the pattern is well formed
	for _, path := range paths {
		info, err := os.Lstat(path)
		if err != nil || time.Since(info.ModTime()) < abandonedAfter {
			continue
		}
		e, ok := readEntry(path)
		_, err = os.Lstat(e.folder)
		if ok && errors.Is(err, fs.ErrNotExist) {
			_ = os.Remove(path) // another node may have done so
		}
	}
}
