package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/client/walk"
	"ledgerline/meta"
)

// This file has what Put and Get share. Beneath the top of a local tree, both give the kernel only an open
// directory and one name, and follow no symlink. So no link, whoever made it and when, leads them elsewhere.

// PartialPrefix begins the name of a file whose copy is unfinished.
const PartialPrefix = ".ledgerline-partial-"

// UploadPrefix begins the name of a directory in which the S3 front end notes the parts of an upload. Its entries have no contents.
const UploadPrefix = ".ledgerline-upload-"

// partialName is the same in each run, so that the next one finds what a killed one has left.
func partialName(name string) string {
	sum := sha256.Sum256([]byte(name))
	return PartialPrefix + hex.EncodeToString(sum[:12])
}

var partialPattern = regexp.MustCompile("^" + regexp.QuoteMeta(PartialPrefix) + "[0-9a-f]{24}$")

// isPartial reports whether an entry is a copy's unfinished file. Anything that only looks similar is somebody's data.
func isPartial(e *walk.Entry) bool {
	return e.Parent != nil && !e.IsDir() && partialPattern.MatchString(e.Name)
}

var errPartialGone = errors.New("its partial file has been removed, as by another run to the same target")

// Totals is the outcome of a copy.
type Totals struct {
	// Copied counts the entries other than directories that were made, and Bytes their contents.
	Copied uint64 `json:"copied"`
	Bytes  uint64 `json:"bytes"`
	// Unchanged counts those that were there already.
	Unchanged   uint64 `json:"unchanged"`
	Directories uint64 `json:"directories"`
}

type tally struct{ copied, bytes, unchanged, directories atomic.Uint64 }

func (t *tally) totals() Totals {
	return Totals{t.copied.Load(), t.bytes.Load(), t.unchanged.Load(), t.directories.Load()}
}

var localTypes = map[uint32]meta.Type{
	unix.S_IFREG: meta.TypeFile, unix.S_IFDIR: meta.TypeDirectory, unix.S_IFLNK: meta.TypeSymlink, unix.S_IFIFO: meta.TypeFIFO,
	unix.S_IFSOCK: meta.TypeSocket, unix.S_IFCHR: meta.TypeCharDevice, unix.S_IFBLK: meta.TypeBlockDevice,
}

// inDir makes a system call in a directory, again if it is interrupted.
func inDir(dir *os.File, op string, call func(at int) error) error {
	err := call(int(dir.Fd()))
	for err == unix.EINTR {
		err = call(int(dir.Fd()))
	}
	return os.NewSyscallError(op, err)
}

// procPath leads to the very inode of a descriptor, even a symlink's. Few calls take a descriptor that was opened with O_PATH.
func procPath(file *os.File) string { return fmt.Sprint("/proc/self/fd/", file.Fd()) }

// onInode makes a system call on a file that may have been opened with O_PATH, as a symlink or a device must be.
func onInode(file *os.File, op string, byDescriptor func(fd int) error, byPath func(path string) error) error {
	err := inDir(file, op, byDescriptor)
	if errors.Is(err, unix.EBADF) {
		return inDir(file, op+" through /proc", func(int) error { return byPath(procPath(file)) })
	}
	return err
}

// eachName visits those of a directory until a visit fails, and leaves the directory's own descriptor where it is.
func eachName(dir *os.File, visit func(name string) error) error {
	listing, err := openIn(dir, ".", unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer listing.Close()
	for {
		names, err := listing.Readdirnames(namesAtOnce)
		if err == io.EOF {
			return nil
		}
		for _, name := range names {
			if err == nil {
				err = visit(name)
			}
		}
		if err != nil {
			return err
		}
	}
}

// openIn is not held up by a FIFO in a file's place.
func openIn(dir *os.File, name string, flags int, mode uint32) (*os.File, error) {
	var fd int
	err := inDir(dir, "open", func(at int) (err error) {
		fd, err = unix.Openat(at, name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC|unix.O_NONBLOCK, mode)
		return err
	})
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// openAsOwner is openIn for reading. If the mode of one of the user's own files forbids that, it lends her the right for a moment.
func openAsOwner(dir *os.File, name string, flags int) (*os.File, error) {
	file, refusal := openIn(dir, name, flags, 0)
	if !errors.Is(refusal, unix.EACCES) {
		return file, refusal
	}
	inode, err := openIn(dir, name, flags|unix.O_PATH, 0)
	if err != nil {
		return nil, refusal
	}
	defer inode.Close()
	found, err := statOpen(inode)
	if err != nil || found.Mode&unix.S_IRUSR != 0 { // which a symlink always has
		return nil, refusal
	}
	path := procPath(inode)
	err = unix.Chmod(path, found.Mode|unix.S_IRUSR)
	if err != nil {
		return nil, refusal
	}
	file, err = openIn(dir, name, flags, 0)
	err = cmp.Or(err, os.NewSyscallError("chmod", unix.Chmod(path, found.Mode)))
	if err != nil {
		file.Close()
		return nil, err
	}
	return file, nil
}

// localAttr is a local inode. Inode and Parent together identify it: the second is its file system's number.
func localAttr(stat *unix.Stat_t) meta.Attr {
	return meta.Attr{
		Inode: stat.Ino, Parent: uint64(stat.Dev), Type: localTypes[stat.Mode&unix.S_IFMT], Mode: stat.Mode & 0o7777,
		UID: stat.Uid, GID: stat.Gid, Nlink: uint64(stat.Nlink), Size: uint64(stat.Size), Device: uint64(stat.Rdev),
		Atime: nanosOf(stat.Atim), Mtime: nanosOf(stat.Mtim), Ctime: nanosOf(stat.Ctim),
	}
}

// isSameInode is for local ones.
func isSameInode(a, b *meta.Attr) bool { return a.Inode == b.Inode && a.Parent == b.Parent }

// nanosOf stops at the years 1677 and 2262, as Sub does, and does not wrap round.
func nanosOf(t unix.Timespec) int64 { return int64(time.Unix(t.Unix()).Sub(time.Unix(0, 0))) }

// statIn also reads a symlink's target.
func statIn(dir *os.File, name string) (meta.Attr, error) {
	var stat unix.Stat_t
	err := inDir(dir, "stat", func(at int) error { return unix.Fstatat(at, name, &stat, unix.AT_SYMLINK_NOFOLLOW) })
	attr := localAttr(&stat)
	if err != nil || attr.Type != meta.TypeSymlink {
		return attr, err
	}
	target := make([]byte, unix.PathMax)
	err = inDir(dir, "readlink", func(at int) error {
		n, err := unix.Readlinkat(at, name, target)
		attr.Text = string(target[:max(n, 0)])
		return err
	})
	return attr, err
}

func statOpen(file *os.File) (meta.Attr, error) {
	var stat unix.Stat_t
	err := inDir(file, "stat", func(fd int) error { return unix.Fstat(fd, &stat) })
	return localAttr(&stat), err
}

// isAlike reports whether two inodes have the same type and, as far as attributes show, the same contents.
func isAlike(a, b *meta.Attr) bool {
	switch {
	case a.Type != b.Type:
		return false
	case a.Type == meta.TypeFile:
		return a.Size == b.Size
	case a.Type == meta.TypeSymlink:
		return a.Text == b.Text
	}
	return a.Device == b.Device
}

// copiesXattr leaves out the system's own, such as ACLs, which mean nothing in the archive, and those that only root may set.
func copiesXattr(name string, isRoot bool) bool {
	return strings.HasPrefix(name, "user.") || isRoot && meta.IsPrivilegedXattr(name) && !strings.HasPrefix(name, recordPrefix) && name != shownDroppedXattr
}

// stoppable ends with its context, and counts what is read.
type stoppable struct {
	ctx  context.Context
	data io.ReaderAt
	// counted is how far it has told o. A bucket reads each part twice.
	o       Observer
	counted atomic.Int64
}

func (s *stoppable) ReadAt(buffer []byte, offset int64) (int, error) {
	if s.ctx.Err() != nil {
		return 0, s.ctx.Err()
	}
	n, err := s.data.ReadAt(buffer, offset)
	before, end := s.counted.Load(), offset+int64(n)
	if s.o != nil && end > before && s.counted.CompareAndSwap(before, end) {
		s.o.AddBytes(uint64(end - before))
	}
	return n, err
}

type onlyZeros struct{}

func (onlyZeros) ReadAt(buffer []byte, _ int64) (int, error) {
	clear(buffer)
	return len(buffer), nil
}

func readInto(ctx context.Context, to io.Writer, data io.ReaderAt, size uint64) error {
	buffer := make([]byte, min(size+1, 256<<10))
	_, err := io.CopyBuffer(to, io.NewSectionReader(&stoppable{ctx: ctx, data: data}, 0, int64(size)), buffer)
	return err
}

func sumOf(ctx context.Context, h hash.Hash, data io.ReaderAt, size uint64) ([]byte, error) {
	err := readInto(ctx, h, data, size)
	return h.Sum(nil), err
}

// digestOf returns the SHA-256 of a file of the archive. One that has no digest holds only zeros.
func digestOf(ctx context.Context, file *meta.Attr) ([]byte, error) {
	if file.Digest != (meta.Digest{}) {
		return file.Digest[:], nil
	}
	return sumOf(ctx, sha256.New(), onlyZeros{}, file.Size)
}

// hasContents reports whether a local file, which has the same size, holds what one of the archive does.
func hasContents(ctx context.Context, local *os.File, stored *meta.Attr) (bool, error) {
	got, err := sumOf(ctx, sha256.New(), local, stored.Size)
	if err != nil {
		return false, err
	}
	want, err := digestOf(ctx, stored)
	return string(got) == string(want), err
}

// openParent opens the directory that holds a path which the user has given, and so follows symlinks.
// A directory's own path is taken for "." in it, if it ends with a slash or has no name of its own.
func openParent(path string) (dir *os.File, name string, err error) {
	parent, name := filepath.Split(path)
	if name == "" || name == "." || name == ".." {
		parent, name = path, "."
	}
	dir, err = os.OpenFile(cmp.Or(parent, "."), unix.O_PATH|unix.O_DIRECTORY, 0)
	return dir, name, err
}

func unlessMissing(err error) error {
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}
