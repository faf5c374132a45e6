package blob

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"syscall"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

// A Unix user can destroy any file that she has made, whatever the cell has promised of it. So a folder
// store is open only to root and to the owner of its top folder. Release 95de1ea let a group in.
const (
	folderMode fs.FileMode = 0o700
	blobMode   fs.FileMode = 0o400
	// closingMode is that of a cluster's folder which nobody else can enter, but in which others may still own blobs.
	closingMode = folderMode | fs.ModeSticky
	othersWrite = 0o022
)

var (
	// ErrShared says that other Unix users than its owner may write to a folder.
	ErrShared = errors.New("may be written by its group or by all, who could then destroy contents")
	// ErrNotOwner says that the caller is neither root nor the owner of a folder.
	ErrNotOwner = errors.New("only root and its owner can use a folder as a store")
)

var storeEntryForm = regexp.MustCompile(`^([0-9a-f]{16}|lost\+found)$`)

// unguardedError says that a folder is closed, but that some of its blobs still belong to other users.
type unguardedError struct {
	count int
	first error
}

func (e unguardedError) Error() string {
	return fmt.Sprintf("%d blobs could not be taken from the users who stored them: %v", e.count, e.first)
}

func ownerOf(info fs.FileInfo) int { return int(info.Sys().(*syscall.Stat_t).Uid) }

func isOwnerOrRoot(uid int, top fs.FileInfo) bool { return uid == 0 || uid == ownerOf(top) }

// openFolder refuses other users at once, even where the store is still open to them, and not at their first save.
func openFolder(path string) (backend, error) {
	// Even to ask whether it is on a share hangs with that.
	return obtain(&networkShare{backend: &folder{path: path}}, func() (backend, error) { return reachFolder(path) }, nil)
}

func reachFolder(path string) (backend, error) {
	top, err := os.Stat(path)
	if errors.Is(err, fs.ErrPermission) || err == nil && !isOwnerOrRoot(os.Geteuid(), top) {
		return nil, fmt.Errorf("%s: %w: %w", path, fs.ErrPermission, ErrNotOwner)
	}
	return (&folder{path: path}).bounded(), nil
}

// prepare goes from the top down, so that no folder can be swapped once it has been seen to.
// The cluster's folder gets its final mode last, so that the next call finishes what this one leaves.
func (f *folder) prepare(ctx context.Context, cluster string) error {
	top, err := f.closeTop(cluster)
	if err != nil {
		return err
	}
	mode := closingMode
	before, err := os.Lstat(path.Join(f.path, cluster))
	if err == nil && before.Mode() == fs.ModeDir|folderMode && isOwnerOrRoot(ownerOf(before), top) {
		mode = folderMode
	}
	err = f.keepSubfolder(cluster, mode, top)
	if err == nil {
		err = f.keepSubfolder(cellsDir(cluster), folderMode, top)
	}
	for shard := 0; err == nil && shard < shards; shard++ {
		err = f.keepSubfolder(fmt.Sprintf("%s/%02x", cluster, shard), folderMode, top)
	}
	if errors.Is(err, fs.ErrPermission) {
		return fmt.Errorf("%w: %w", ErrNotOwner, err)
	}
	if err == nil {
		err = errors.Join(syncFolder(f.open(cluster, unix.O_DIRECTORY, 0)), syncFolder(os.Open(f.path)))
	}
	if err == nil && mode == closingMode {
		err = f.takeOverAll(ctx, cluster, top)
	}
	if err != nil {
		return err
	}
	return f.keepSubfolder(cluster, folderMode, top)
}

// closeTop keeps others from writing to the top folder. It changes only one that is
// the cluster's store already, and nothing else: any other may be shared for a reason.
func (f *folder) closeTop(cluster string) (fs.FileInfo, error) {
	top, err := os.Stat(f.path)
	if err != nil || top.Mode()&othersWrite == 0 {
		return top, err
	}
	entries, err := os.ReadDir(f.path)
	if err != nil {
		return nil, err
	}
	isStore := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return e.Name() == cluster })
	hasMore := slices.ContainsFunc(entries, func(e fs.DirEntry) bool { return !storeEntryForm.MatchString(e.Name()) })
	if !isStore || hasMore {
		return nil, fmt.Errorf("%s %w", f.path, ErrShared)
	}
	return top, os.Chmod(f.path, top.Mode()&^othersWrite)
}

// keepSubfolder makes a folder unless it exists, and gives it a mode and the top folder's owner.
func (f *folder) keepSubfolder(name string, mode fs.FileMode, top fs.FileInfo) error {
	dir, err := f.parent(name)
	if err != nil {
		return err
	}
	defer dir.Close()
	name = path.Base(name)
	err = callIn(dir, "mkdir", name, func(at int) error { return unix.Mkdirat(at, name, uint32(mode.Perm())) })
	if err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	kept, err := openIn(dir, name, unix.O_DIRECTORY, 0)
	if err != nil {
		return err
	}
	defer kept.Close()
	return giveToOwner(kept, mode, top)
}

// giveToOwner leaves nothing to root, since the top folder's owner could not use it.
func giveToOwner(file *os.File, mode fs.FileMode, top fs.FileInfo) error {
	info, err := file.Stat()
	if err == nil && ownerOf(info) != ownerOf(top) {
		err = file.Chown(ownerOf(top), -1)
		if err == nil {
			info, err = file.Stat() // its former owner could change its mode until now
		}
	}
	if err == nil && info.Mode()&^fs.ModeDir != mode {
		err = file.Chmod(mode)
	}
	return err
}

// takeOverAll goes on after a blob that fails, since its owner can bring that about.
func (f *folder) takeOverAll(ctx context.Context, cluster string, top fs.FileInfo) error {
	var failed unguardedError
	for name, err := range f.list(ctx, cluster) {
		err = cmp.Or(err, ctx.Err())
		if err != nil {
			return err
		}
		o, isBlob := parseName(name)
		if isBlob {
			err = f.takeOver(o, top)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			failed = unguardedError{failed.count + 1, cmp.Or(failed.first, err)}
		}
	}
	if failed.count > 0 {
		return failed
	}
	return nil
}

// takeOver replaces another user's blob with a copy. A change of owner would leave her the descriptors that she has open.
func (f *folder) takeOver(o origin, top fs.FileInfo) error {
	dir, err := f.parent(o.name)
	if err != nil {
		return err
	}
	defer dir.Close()
	name := path.Base(o.name)
	var stat unix.Stat_t
	err = callIn(dir, "stat", name, func(at int) error { return unix.Fstatat(at, name, &stat, unix.AT_SYMLINK_NOFOLLOW) })
	if err != nil || isOwnerOrRoot(int(stat.Uid), top) || stat.Mode&unix.S_IFMT != unix.S_IFREG {
		return err
	}
	hers, err := openIn(dir, name, unix.O_RDONLY|unix.O_NONBLOCK, 0)
	if err != nil {
		return err
	}
	defer hers.Close()
	return f.replaceIn(dir, o, io.NewSectionReader(hers, 0, stat.Size), top)
}

// replaceIn puts new data under a blob's name in one step.
func (f *folder) replaceIn(dir *os.File, o origin, data *io.SectionReader, top fs.FileInfo) error {
	// A copy that a crash leaves behind is a dead blob.
	name, spare := path.Base(o.name), path.Base(newName(o.cluster, &meta.Attr{Inode: o.inode}, o.era, false))
	err := f.writeIn(dir, spare, data, top, false)
	if err != nil {
		return err
	}
	err = callIn(dir, "rename", spare, func(at int) error { return unix.Renameat(at, spare, at, name) })
	if err != nil {
		return errors.Join(err, removeIn(dir, spare))
	}
	return syncFolder(openIn(dir, ".", unix.O_DIRECTORY, 0))
}
