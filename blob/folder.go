package blob

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"iter"
	"os"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/reserve"
)

// folder keeps each blob in a file. It needs no temporary names: nothing points
// at a blob until it is whole, and a torn one is collected like any other.
//
// Only prepare makes folders, so a path that leads nowhere is never mistaken for
// a store. Whoever could once write there may have planted symlinks, and the caller may be root.
// So no path beneath the top folder is given to the kernel whole, and no link there is followed.
type folder struct {
	path string
	// sharesDisk says that its disk may also be a cell's.
	sharesDisk bool
	// found has the clusters' folders in which something was found. If one is missing later, the disk is away and not empty.
	found sync.Map
	// syncing counts the blobs that are waiting to be durable, and synced is the sync that a crowd of them shares.
	syncing atomic.Int32
	// crowdedAt is when they last were a crowd.
	crowdedAt atomic.Pointer[time.Time]
	synced    question[struct{}]
}

// open opens a name beneath the top folder, one component at a time.
func (f *folder) open(name string, flags int, mode fs.FileMode) (*os.File, error) {
	dir, err := f.parent(name)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return openIn(dir, path.Base(name), flags, mode)
}

// parent returns the folder that holds a name. That needs no right to list any folder.
// The folders on the way are bare descriptors: an os.File for each would cost a small blob as much as reading it.
func (f *folder) parent(name string) (*os.File, error) {
	const flags = unix.O_PATH | unix.O_DIRECTORY | unix.O_CLOEXEC
	reached := f.path
	at, err := openAt(unix.AT_FDCWD, f.path, flags, 0)
	components := strings.Split(name, "/")
	for _, component := range components[:len(components)-1] {
		if err != nil {
			break
		}
		above := at
		reached += "/" + component
		at, err = openAt(above, component, flags|unix.O_NOFOLLOW, 0)
		unix.Close(above)
	}
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: reached, Err: err}
	}
	return os.NewFile(uintptr(at), reached), nil
}

func openAt(at int, name string, flags int, mode uint32) (fd int, err error) {
	for err = unix.EINTR; err == unix.EINTR; {
		fd, err = unix.Openat(at, name, flags, mode)
	}
	return fd, err
}

func openIn(dir *os.File, name string, flags int, mode fs.FileMode) (*os.File, error) {
	path := filepath.Join(dir.Name(), name)
	fd, err := openAt(int(dir.Fd()), name, flags|unix.O_NOFOLLOW|unix.O_CLOEXEC, uint32(mode.Perm()))
	if err != nil {
		return nil, &fs.PathError{Op: "open", Path: path, Err: err}
	}
	return os.NewFile(uintptr(fd), path), nil
}

// callIn makes a system call for a name in a folder, again if it is interrupted, as package os does.
func callIn(dir *os.File, op, name string, call func(at int) error) error {
	err := call(int(dir.Fd()))
	for err == unix.EINTR {
		err = call(int(dir.Fd()))
	}
	if err != nil {
		return &fs.PathError{Op: op, Path: filepath.Join(dir.Name(), name), Err: err}
	}
	return nil
}

func removeIn(dir *os.File, name string) error {
	return callIn(dir, "remove", name, func(at int) error { return unix.Unlinkat(at, name, 0) })
}

func (f *folder) hidesNames() bool { return true }

// MakeFolder makes a folder with exactly that mode, and leaves alone one that exists.
func MakeFolder(path string, mode fs.FileMode) error {
	err := os.Mkdir(path, mode)
	if errors.Is(err, fs.ErrExist) {
		return nil
	}
	if err != nil {
		return err
	}
	return os.Chmod(path, mode)
}

func (f *folder) put(_ context.Context, locator string, data *io.SectionReader) error {
	top, err := os.Stat(f.path)
	if err != nil {
		return err
	}
	dir, err := f.parent(locator)
	if err != nil {
		return err
	}
	defer dir.Close()
	return f.writeIn(dir, path.Base(locator), data, top, holdsContents(locator))
}

// duplicate makes a hard link, which is as good as a copy since a blob is never changed in place.
func (f *folder) duplicate(_ context.Context, from, to string, _ int64) error {
	top, err := os.Stat(f.path)
	if err != nil {
		return err
	}
	source, err := f.parent(from)
	if err != nil {
		return err
	}
	defer source.Close()
	dir, err := f.parent(to)
	if err != nil {
		return err
	}
	defer dir.Close()
	name := path.Base(to)
	err = callIn(dir, "link", name, func(at int) error { return unix.Linkat(int(source.Fd()), path.Base(from), at, name, 0) })
	if err != nil {
		return err
	}
	file, err := openIn(dir, name, unix.O_RDONLY|unix.O_NONBLOCK, 0)
	if err == nil {
		err = errors.Join(f.makeDurable(dir, file, top), file.Close())
	}
	if err != nil {
		return errors.Join(err, removeIn(dir, name))
	}
	return nil
}

// createIn makes an empty blob in a subfolder.
func createIn(dir *os.File, name string, top fs.FileInfo) (*os.File, error) {
	file, err := openIn(dir, name, unix.O_RDWR|unix.O_CREAT|unix.O_EXCL, blobMode)
	if err != nil {
		return nil, err
	}
	err = giveToOwner(file, blobMode, top)
	if err != nil {
		return nil, errors.Join(err, file.Close(), removeIn(dir, name))
	}
	return file, nil
}

// writeIn makes a durable file in a subfolder.
func (f *folder) writeIn(dir *os.File, name string, data *io.SectionReader, top fs.FileInfo, sparesReserve bool) error {
	file, err := createIn(dir, name, top)
	if err != nil {
		return err
	}
	if !sparesReserve || data.Size() == 0 {
		_, err = copySparse(file, data)
	} else if err = f.checkRoom(file, 0); err == nil { // a file of holes takes an inode too
		_, err = copySparse(sparing{file, f}, data)
	}
	if err == nil {
		err = errors.Join(file.Truncate(data.Size()), f.makeDurable(dir, file, top))
	}
	err = errors.Join(err, file.Close())
	if err != nil {
		return errors.Join(err, removeIn(dir, name))
	}
	return nil
}

const (
	// crowd is the number of waiting blobs from which one sync of the whole file system is cheaper than two for each.
	crowd = 16
	// crowdMemory keeps a crowd together, since each shared sync disperses it.
	crowdMemory = time.Second
)

// makeDurable syncs a new file, and its name.
func (f *folder) makeDurable(dir, file *os.File, top fs.FileInfo) error {
	defer f.syncing.Add(-1)
	if f.syncing.Add(1) >= crowd {
		f.crowdedAt.Store(new(time.Now()))
	}
	at := f.crowdedAt.Load()
	if at == nil || time.Since(*at) > crowdMemory || !syncsWithTop(file, top) {
		return errors.Join(file.Sync(), syncFolder(openIn(dir, ".", unix.O_DIRECTORY, 0)))
	}
	_, err := f.synced.ask(context.Background(), func(context.Context) (struct{}, error) { return struct{}{}, f.sync() })
	// That may not tell of an error in writing this file, if another has been told of it.
	ownErr := unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE_AND_WAIT)
	if errors.Is(ownErr, errors.ErrUnsupported) || ownErr == unix.EPERM {
		ownErr = file.Sync()
	}
	return errors.Join(err, ownErr)
}

// syncsWithTop reports whether a syncfs of the top folder is known to make a file durable. On FUSE, for one, it does not reach the server.
func syncsWithTop(file *os.File, top fs.FileInfo) bool {
	var stat unix.Stat_t
	var system unix.Statfs_t
	err := errors.Join(unix.Fstat(int(file.Fd()), &stat), unix.Fstatfs(int(file.Fd()), &system))
	return err == nil && stat.Dev == top.Sys().(*syscall.Stat_t).Dev && (system.Type == unix.EXT4_SUPER_MAGIC || system.Type == unix.XFS_SUPER_MAGIC)
}

// syncFolder takes the outcome of opening a folder.
func syncFolder(dir *os.File, err error) error {
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

func (f *folder) find(_ context.Context, locator string) error {
	file, err := f.open(locator, unix.O_PATH, 0)
	if err != nil {
		return err
	}
	cluster, _, _ := strings.Cut(locator, "/")
	f.found.LoadOrStore(cluster, true)
	return file.Close()
}

// isAway takes the error of opening a name that does not exist.
func (f *folder) isAway(name string, err error) bool {
	cluster, _, _ := strings.Cut(name, "/")
	_, wasFound := f.found.Load(cluster)
	missing, is := errors.AsType[*fs.PathError](err)
	return wasFound && is && (missing.Path == f.path || missing.Path == filepath.Join(f.path, cluster))
}

func (f *folder) ping(ctx context.Context, locator string) error { return f.find(ctx, locator) }

func (f *folder) get(_ context.Context, locator string) (io.ReadCloser, error) {
	return f.openBlob(locator)
}

func (f *folder) getRange(_ context.Context, locator string, buffer []byte, offset int64) error {
	file, err := f.openBlob(locator)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(buffer, offset)
	if err == io.EOF {
		return ErrCorrupt
	}
	return err
}

// openBlob is not held up by a FIFO in a blob's place.
func (f *folder) openBlob(locator string) (*os.File, error) {
	file, err := f.open(locator, unix.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return nil, errors.Join(ErrCorrupt, err, file.Close())
	}
	return file, nil
}

func (f *folder) remove(_ context.Context, locator string) error {
	dir, err := f.parent(locator)
	if err == nil {
		err = removeIn(dir, path.Base(locator))
		dir.Close()
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (f *folder) removeMany(ctx context.Context, locators []string) (err error) {
	for _, locator := range locators {
		err = errors.Join(err, f.remove(ctx, locator))
	}
	return err
}

func (f *folder) purge(ctx context.Context, locator string) error { return f.remove(ctx, locator) }

// eachUpload finds none, since a torn blob is listed like any other.
func (f *folder) eachUpload(context.Context, string, func(string, func() error) error) error {
	return nil
}

func (f *folder) listAll(ctx context.Context, dir string) iter.Seq2[string, error] {
	return f.list(ctx, dir)
}

func (f *folder) list(_ context.Context, dir string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) { f.listBeneath(dir, !strings.Contains(dir, "/"), yield) }
}

func (f *folder) listTop(_ context.Context, dir string) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) { f.listBeneath(dir, false, yield) }
}

// listBeneath goes no deeper than blobs lie, and reports whether to go on.
func (f *folder) listBeneath(name string, descends bool, yield func(string, error) bool) bool {
	var entries []fs.DirEntry
	dir, err := f.open(name, unix.O_DIRECTORY, 0)
	if err == nil {
		entries, err = dir.ReadDir(-1)
		dir.Close()
	}
	if err != nil && (!errors.Is(err, fs.ErrNotExist) || f.isAway(name, err)) {
		yield("", err)
		return false
	}
	for _, entry := range entries {
		more := true
		if !entry.IsDir() {
			more = yield(name+"/"+entry.Name(), nil)
		} else if descends {
			more = f.listBeneath(name+"/"+entry.Name(), false, yield)
		}
		if !more {
			return false
		}
	}
	return true
}

func (f *folder) sync() error {
	top, err := os.Open(f.path)
	if err != nil {
		return err
	}
	return errors.Join(os.NewSyscallError("syncfs", unix.Syncfs(int(top.Fd()))), top.Close())
}

func (f *folder) space() (totalBytes, freeBytes uint64, err error) {
	var stat syscall.Statfs_t
	err = syscall.Statfs(f.path, &stat)
	disk := reserve.DiskOf(&stat)
	if f.sharesDisk {
		disk.Free = disk.Free.Less(disk.Beside(f.path))
	}
	return disk.Total.Bytes, disk.Free.Bytes, err
}
