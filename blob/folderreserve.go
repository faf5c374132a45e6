package blob

import (
	"fmt"
	"os"
	"path"
	"syscall"

	"golang.org/x/sys/unix"

	"ledgerline/internal/reserve"
)

// A folder may share its disk with a cell, without which nothing can be removed from it. So contents leave
// that disk its reserve, whoever saves them. The small notes of backups and collections may use it.

var errReserve = fmt.Errorf("%w: the disk of the store's folder is down to its reserve of space or inodes", syscall.ENOSPC)

// rootInodes has the number of the top folder of some file systems that share their room with no other.
var rootInodes = map[uint32]uint64{unix.EXT4_SUPER_MAGIC: 2, unix.XFS_SUPER_MAGIC: 128, unix.TMPFS_MAGIC: 1}

// isWholeDisk reports whether a folder is known to be the top of its file system, and so to have no cell beside it.
func isWholeDisk(dir string, system *unix.Statfs_t) bool {
	var own, above unix.Stat_t
	found := unix.Stat(dir, &own) == nil && unix.Stat(dir+"/..", &above) == nil
	return found && own.Dev != above.Dev && own.Ino == rootInodes[uint32(system.Type)]
}

// holdsContents tells the name of a blob from that of a note.
func holdsContents(name string) bool { return len(path.Base(path.Dir(name))) == len("ff") }

// checkRoom fails if a file of the store would take some of the reserve by growing, or with no bytes, if its inode has.
// Where the system cannot tell, the write will.
func (f *folder) checkRoom(file *os.File, bytes int) error {
	var stat syscall.Statfs_t
	if f.sharesDisk && syscall.Fstatfs(int(file.Fd()), &stat) == nil && f.wouldTakeReserve(&stat, reserve.Space{Bytes: uint64(bytes)}) {
		return errReserve
	}
	return nil
}

func (f *folder) wouldTakeReserve(stat *syscall.Statfs_t, more reserve.Space) bool {
	if !f.sharesDisk || stat.Blocks == 0 {
		return false
	}
	disk := reserve.DiskOf(stat)
	needed := disk.Beside(f.path).Plus(more)
	return disk.Free.Files < needed.Files || more.Bytes > 0 && disk.Free.Bytes < needed.Bytes
}

// sparing is a file of contents, whose writes stop at the reserve.
type sparing struct {
	*os.File
	folder *folder
}

// WriteAt asks before each block, since many writers may ask at once.
func (s sparing) WriteAt(data []byte, offset int64) (written int, err error) {
	for written < len(data) && err == nil {
		block := data[written:min(written+blockBytes, len(data))]
		err = s.folder.checkRoom(s.File, len(block))
		if err == nil {
			var n int
			n, err = s.File.WriteAt(block, offset+int64(written))
			written += n
		}
	}
	return written, err
}
