// Package highwater keeps a few bytes that say how far a node has got, where nothing that
// is done to its folder can bring old ones back (journal/high-water-marks.md).
//
// A mark lies in the machine's memory under the node's name, and names the instance that wrote it. It is
// believed only for a folder on which that very instance was the last to run. So it is void after a boot,
// once the node has moved or run on another folder, and once a release that keeps no marks has run on this one.
// A void mark is always safe: it only makes a tool ask.
package highwater

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

const (
	prefix = "ledgerline-high-water-"
	// maxBytes is more than any mark with its folder's path.
	maxBytes = 8 << 10
)

// memoryDir is on a file system in memory, which every user may write to.
var memoryDir = "/dev/shm"

// Node names a monitor or a gateway of one cluster.
type Node struct {
	Cluster  [sha256.Size]byte
	Cell, ID string
	// Moves is as in the layout. A node that comes back to a machine has got further elsewhere than its old mark says.
	Moves uint64
}

// stem begins the path of the node's marks. It has one for each user who has run it.
func (n Node) stem() string {
	name := fmt.Appendf(nil, "%x %s %s", n.Cluster, n.Cell, n.ID)
	if n.Moves > 0 {
		name = fmt.Append(name, " ", n.Moves)
	}
	sum := sha256.Sum256(name)
	return filepath.Join(memoryDir, fmt.Sprintf("%s%x.", prefix, sum[:16]))
}

// LastRun is what a folder says of the last instance that ran on it.
type LastRun struct {
	Instance uint64
	// NotedAt is when the file that says so last changed.
	NotedAt time.Time
}

// entry is what a mark's file holds.
type entry struct {
	instance uint64
	// folder serves only to tell when the file can go.
	folder string
	mark   []byte
	// mayBeLow is as in Read.
	mayBeLow bool
}

func (e entry) append(to []byte) []byte {
	to = binary.BigEndian.AppendUint64(to, e.instance)
	to = binary.BigEndian.AppendUint16(to, uint16(len(e.mark)))
	to, _ = binary.Append(to, binary.BigEndian, e.mayBeLow) // its size is fixed, so this cannot fail
	return append(append(append(to, e.mark...), e.folder...), 0)
}

func readEntry(path string) (e entry, ok bool) {
	file, err := openOwn(path, os.O_RDONLY)
	if err != nil {
		return e, false
	}
	defer file.Close()
	var head struct {
		Instance uint64
		Length   uint16
		MayBeLow bool
	}
	if binary.Read(file, binary.BigEndian, &head) != nil {
		return e, false
	}
	rest, err := io.ReadAll(io.LimitReader(file, maxBytes))
	if err != nil || len(rest) < int(head.Length) {
		return e, false
	}
	folder, _, ok := bytes.Cut(rest[head.Length:], []byte{0})
	return entry{instance: head.Instance, folder: string(folder), mark: rest[:head.Length], mayBeLow: head.MayBeLow}, ok
}

// openOwn refuses whatever another user has put under the name.
func openOwn(path string, flags int) (*os.File, error) {
	file, err := os.OpenFile(path, flags|syscall.O_NOFOLLOW|syscall.O_NONBLOCK, 0o600)
	if err != nil {
		return nil, err
	}
	if !isOwn(file) {
		file.Close()
		return nil, fmt.Errorf("%s: %w", path, fs.ErrPermission)
	}
	return file, nil
}

// isOwn reports whether a file is this user's, and has just one name.
func isOwn(file *os.File) bool {
	info, err := file.Stat()
	if err != nil {
		return false
	}
	stat := info.Sys().(*syscall.Stat_t)
	return info.Mode().IsRegular() && int(stat.Uid) == os.Geteuid() && stat.Nlink == 1
}

// Read returns the node's last mark on this machine if that run wrote it, and else nil. It may be low if the folder
// has been put back from a copy since: a release that keeps no marks may have run on the one that is gone.
func Read(n Node, run LastRun) (mark []byte, mayBeLow bool) {
	paths, _ := filepath.Glob(n.stem() + "*") // the pattern is well formed
	var last fs.FileInfo
	for _, path := range paths {
		info, err := os.Lstat(path)
		if err == nil && (last == nil || info.ModTime().After(last.ModTime())) {
			last = info
		}
	}
	if last == nil {
		return nil, false
	}
	e, ok := readEntry(filepath.Join(memoryDir, last.Name()))
	if !ok || e.instance != run.Instance {
		return nil, false
	}
	return e.mark, e.mayBeLow || run.NotedAt.After(last.ModTime())
}
