package fault

import (
	"bytes"
	"encoding/json"
	"errors"
	"io/fs"
	"net/url"
	"os"
	"path"
	"path/filepath"
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/daemon/osdisk"
)

// When a sync fails, Linux keeps the pages and marks them clean. Readers see them until the next
// boot, and only a new write takes them to the disk. No program can ask for that, so a real file
// gets a list of the bytes that the disk would still hold, and the lab puts them back when it cuts the power.

// lostDir has those lists in a node's folder, each named for its file.
const lostDir = "lost-pages"

// stretch is some bytes of a file, as the disk held them before a write.
type stretch struct {
	Offset int64
	Old    []byte
}

// losses follows one open file.
type losses struct {
	folder disk.FS
	list   string
	// lost is what the list holds, oldest first.
	lost []stretch
	// endangered are the writes since the last sync that were made while syncs fail.
	endangered []stretch
	// written has the start and end of each write since the last sync, while anything is lost.
	written [][2]int64
}

func listOf(name string) string { return path.Join(lostDir, url.PathEscape(name)) }

func lossesOf(folder disk.FS, name string) (*losses, error) {
	l := &losses{folder: folder, list: listOf(name)}
	lists, err := folder.List(lostDir)
	if err != nil || !slices.Contains(lists, path.Base(l.list)) {
		return l, err
	}
	encoded, err := disk.ReadFile(folder, l.list)
	_ = json.Unmarshal(encoded, &l.lost) // a list that another fault has damaged loses nothing
	return l, err
}

func (l *losses) beforeWrite(f disk.File, p []byte, offset int64, failing bool) {
	if len(l.lost) > 0 {
		l.written = append(l.written, [2]int64{offset, offset + int64(len(p))})
	}
	if !failing {
		return
	}
	old := make([]byte, len(p))
	_, _ = f.ReadAt(old, offset) // past the end, a hole is left
	if !bytes.Equal(old, p) {
		l.endangered = append(l.endangered, stretch{offset, old})
	}
}

func (l *losses) syncFailed() error {
	l.written = nil
	if len(l.endangered) == 0 {
		return nil
	}
	l.lost = append(l.lost, l.endangered...)
	l.endangered = nil
	return l.save()
}

func (l *losses) synced() error {
	l.endangered = nil
	if len(l.written) == 0 {
		return nil
	}
	for _, w := range l.written {
		l.lost = outside(l.lost, w[0], w[1])
	}
	l.written = nil
	return l.save()
}

// outside returns the parts of the stretches that lie before start or from end on.
func outside(stretches []stretch, start, end int64) (left []stretch) {
	for _, s := range stretches {
		size := int64(len(s.Old))
		if head := min(start-s.Offset, size); head > 0 {
			left = append(left, stretch{s.Offset, s.Old[:head]})
		}
		if tail := max(end-s.Offset, 0); tail < size {
			left = append(left, stretch{s.Offset + tail, s.Old[tail:]})
		}
	}
	return left
}

func (l *losses) save() error {
	if len(l.lost) == 0 {
		return l.folder.Remove(l.list)
	}
	encoded, err := json.Marshal(l.lost)
	if err != nil {
		return err
	}
	return disk.Replace(l.folder, l.list, encoded)
}

// Reboot takes from the files under a folder all that failed syncs left only in the page cache.
// No node may be running there.
func Reboot(top string) error {
	return filepath.WalkDir(top, func(dir string, entry fs.DirEntry, err error) error {
		if err != nil || entry.Name() != lostDir {
			return nil // a folder that cannot be read has no list that a node could have used
		}
		folder := osdisk.Dir(filepath.Dir(dir))
		lists, err := folder.List(lostDir)
		for _, list := range lists {
			err = errors.Join(err, putBack(folder, list))
		}
		err = errors.Join(err, folder.Remove(lostDir))
		if err != nil {
			return err
		}
		return fs.SkipDir
	})
}

func putBack(folder osdisk.Dir, list string) error {
	name, err := url.PathUnescape(list)
	if err != nil {
		return err
	}
	l, err := lossesOf(folder, name)
	if err != nil {
		return err
	}
	f, err := os.OpenFile(filepath.Join(string(folder), name), os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	for _, s := range slices.Backward(l.lost) {
		_, written := f.WriteAt(s.Old, s.Offset)
		err = errors.Join(err, written)
	}
	return errors.Join(err, f.Sync(), f.Close())
}
