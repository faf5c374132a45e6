package warden

import (
	"context"
	"errors"
	"io"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"ledgerline/internal/daemon/highwater"
	"ledgerline/internal/daemon/osdisk"
)

// folder is a node's data folder. The warden keeps a file of its own there,
// with the number of the instance that is using it. It ties a high-water mark to the folder.
// An executor's is not synced, and shows no more than that the folder has not been replaced.
type folder string

const instanceName = "life"

// readSmall returns the start of a file that an executor may have made anything, or nil.
func (f folder) readSmall(name string, limit int64) []byte {
	file, err := os.OpenFile(filepath.Join(string(f), name), os.O_RDONLY|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil
	}
	text, _ := io.ReadAll(io.LimitReader(file, limit)) // the caller checks what it gets
	return text
}

// createAnew replaces whatever an executor has left under a name, and creates the folder if it is gone.
func (f folder) createAnew(ctx context.Context, name string) (*os.File, error) {
	err := osdisk.Dir(f).RemoveUntil(ctx, name)
	if err != nil {
		return nil, err
	}
	err = osdisk.MakeDir(string(f))
	if err != nil {
		return nil, err
	}
	return os.OpenFile(filepath.Join(string(f), name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
}

// prepare creates the folder if it is gone, and marks it as the given instance's.
func (f folder) prepare(ctx context.Context, instance uint64) error {
	file, err := f.createAnew(ctx, instanceName)
	if err != nil {
		return err
	}
	_, err = file.Write(strconv.AppendUint(nil, instance, 10))
	return errors.Join(err, file.Close())
}

// syncInstance lets a high-water mark outlast a disk that loses its power while the machine runs on. A failure only makes that void.
func (f folder) syncInstance() {
	_ = errors.Join(syncPath(filepath.Join(string(f), instanceName)), syncPath(string(f)))
}

// lastInstance returns the instance number that the folder was last prepared for, or 0.
func (f folder) lastInstance() uint64 {
	instance, err := strconv.ParseUint(string(f.readSmall(instanceName, maxInstanceDigits)), 10, 64)
	if err != nil {
		return 0
	}
	return instance
}

// LastRun returns that of a monitor or a gateway on a folder. It is zero if there was none.
func LastRun(dir string) highwater.LastRun {
	var stat syscall.Stat_t
	if syscall.Lstat(filepath.Join(dir, instanceName), &stat) != nil {
		return highwater.LastRun{}
	}
	return highwater.LastRun{Instance: folder(dir).lastInstance(), NotedAt: time.Unix(stat.Ctim.Unix())}
}

// plausibleInstance is lastInstance for an executor of which the warden has no record, as after an upgrade. The number
// is whatever the executor likes, so it is believed only as far as a clock may have gone back.
func (f folder) plausibleInstance() uint64 {
	instance := f.lastInstance()
	if instance > uint64(max(time.Now().AddDate(1, 0, 0).UnixMilli(), 0)) {
		return 0
	}
	return instance
}

// maxInstanceDigits is enough for any number of 64 bits.
const maxInstanceDigits = 20

// hasData reports whether the folder holds more than its warden and its file system put there.
func (f folder) hasData() bool {
	names, _ := osdisk.Dir(f).List(".") // a folder that cannot be read serves no node either
	return slices.ContainsFunc(names, func(name string) bool { return name != instanceName && name != labelName && name != "lost+found" })
}

// leastRoomBytes is about what an engine writes to one file, which it may remove again when that fails.
const leastRoomBytes = 64 << 20

// isFull reports whether the folder's disk has too little room left for a node to work in.
func (f folder) isFull() bool {
	var space syscall.Statfs_t
	err := syscall.Statfs(string(f), &space)
	return err == nil && (space.Bavail*uint64(space.Bsize) < leastRoomBytes || space.Files > 0 && space.Ffree == 0)
}

func (f folder) wipe(ctx context.Context) error { return osdisk.Dir(f).WipeUntil(ctx) }

const asideDir = "damaged"

// setAside moves the data out of the node's sight. Of repeated attempts, the
// first is kept, which an operator may need, and the latest.
func (f folder) setAside() error {
	data, aside := osdisk.Dir(f), path.Join(asideDir, "first")
	if _, err := os.Stat(filepath.Join(string(f), aside)); err == nil {
		aside = path.Join(asideDir, "latest")
	}
	if err := errors.Join(data.Remove(aside), os.MkdirAll(filepath.Join(string(f), aside), 0o700)); err != nil {
		return err
	}
	names, err := data.List(".")
	for _, name := range names {
		if name != asideDir {
			err = errors.Join(err, data.Rename(name, path.Join(aside, name)))
		}
	}
	return err
}
