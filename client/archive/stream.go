package archive

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Whoever names /dev/null or /dev/stdin means what flows through it, and not the node or the link.

var errStream = errors.New("it leads to a device, a pipe or an open descriptor, through which contents are not copied; name a regular file")

// leadsToStream reports whether a path is, or leads to, a device, a FIFO or a socket.
func leadsToStream(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode()&(fs.ModeDevice|fs.ModeNamedPipe|fs.ModeSocket) != 0
}

// leadsToDescriptor reports whether a path ends in a link of /proc, as /dev/stdout does even where that is a regular file.
func leadsToDescriptor(path string) bool {
	const maxSymlinks = 40 // as in Linux
	for range maxSymlinks {
		target, err := os.Readlink(path)
		if err != nil {
			return false
		}
		dir, _ := filepath.Split(path)
		var system unix.Statfs_t
		err = unix.Statfs(cmp.Or(dir, "."), &system)
		if err == nil && system.Type == unix.PROC_SUPER_MAGIC {
			return true
		}
		path = target
		if !filepath.IsAbs(target) {
			path = dir + target
		}
	}
	return false
}
