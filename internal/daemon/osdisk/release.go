package osdisk

import (
	"context"
	"os"
	"syscall"
	"time"
)

// A disk that is told of a gigabyte of freed blocks at once can stall every sync
// on it, the monitor's and the seats' included. So a wipe takes the names away at
// once, and gives the blocks back a step at a time. It rests between steps only while
// the disk has room for the resync that is refilling it.
const (
	releaseStepBytes = 1 << 20
	releasePause     = 30 * time.Millisecond

	leastHeldBytes = 1 << 20
	maxHeldFiles   = 2048
)

// Wipe removes all that is in the folder. It leaves the folder itself, which may
// be a disk's mount point, and goes on freeing blocks after it has returned.
func (d Dir) Wipe() error { return d.WipeUntil(context.Background()) }

// WipeUntil is Wipe, but gives up when ctx ends.
func (d Dir) WipeUntil(ctx context.Context) error {
	held := holdLargeFiles(ctx, string(d))
	defer func() { go release(held) }()
	return empty(ctx, string(d))
}

// holdLargeFiles opens the large files under dir, so that their blocks outlive
// their names. The folder was a compromised executor's: nothing in it is followed
// out of it, and whatever cannot be held is simply freed at once.
func holdLargeFiles(ctx context.Context, dir string) (held []*os.File) {
	_ = Dir(dir).Walk(ctx, func(entry *Entry) error {
		if len(held) == maxHeldFiles || !entry.IsRegular() || entry.Size < leastHeldBytes {
			return nil
		}
		file, err := entry.Open(os.O_WRONLY)
		if err == nil {
			held = append(held, file)
		}
		return nil
	})
	return held
}

// release shrinks and closes held files. One that still has a name, as a hard
// link from elsewhere gives it, is not ours to shrink.
func release(held []*os.File) {
	roomy := hasRoom(held)
	for _, file := range held {
		var stat syscall.Stat_t
		if syscall.Fstat(int(file.Fd()), &stat) == nil && stat.Nlink == 0 {
			// A sparse file is cut to what it occupies first, or it could take for ever.
			for size := min(stat.Size, stat.Blocks*512); size > 0; {
				size = max(size-releaseStepBytes, 0)
				if file.Truncate(size) != nil || file.Sync() != nil {
					break
				}
				if roomy {
					time.Sleep(releasePause)
				}
			}
		}
		_ = file.Close()
	}
}

// hasRoom reports whether the files' disk could take twice as much again.
func hasRoom(files []*os.File) bool {
	var disk syscall.Statfs_t
	if len(files) == 0 || syscall.Fstatfs(int(files[0].Fd()), &disk) != nil {
		return false
	}
	free := int64(disk.Bavail) * disk.Bsize
	for _, file := range files {
		var stat syscall.Stat_t
		if syscall.Fstat(int(file.Fd()), &stat) == nil {
			free -= 2 * stat.Blocks * 512
		}
	}
	return free > 0
}
