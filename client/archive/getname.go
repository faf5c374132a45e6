package archive

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"golang.org/x/sys/unix"

	"ledgerline/meta"
)

// This file gives entries their names on the local disk. Each is made as a draft, and only draft.name puts one under a real
// name: once it is durable, and only in place of the very thing that was examined. See journal/naming-a-copy.md.

// draftsPerName is how many runs can fetch one file at once.
const draftsPerName = 4

var errCrowded = errors.New("too many other runs are fetching it to the same place")

// draft is an entry in the making. Its file has a partial name, and a lock that tells other runs that it is no leftover.
// What cannot be locked, such as a symlink, is made under the file's companion name, which that lock covers too.
type draft struct {
	in   *target
	file *os.File
	// entry is the name of what is being made: the file's, or its companion's.
	entry string
}

func draftName(name string, index int) string {
	for range index + 1 {
		name = partialName(name)
	}
	return name
}

func companionOf(partial string) string { return partialName(partial + "/") }

func newDraft(in *target, name string) (*draft, error) {
	for index := range draftsPerName {
		file, err := openIn(in.file, draftName(name, index), unix.O_WRONLY|unix.O_CREAT|unix.O_EXCL, 0o600)
		if errors.Is(err, fs.ErrExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		d := &draft{in: in, file: file, entry: file.Name()}
		isOurs := d.lock()
		if isOurs {
			return d, nil
		}
		file.Close() // another run has taken it for a leftover
	}
	return nil, errCrowded
}

// removeLeftovers removes the drafts of a name whose runs have ended. One that it cannot remove only takes up room.
func removeLeftovers(in *target, name string) {
	for index := range draftsPerName {
		partial := draftName(name, index)
		found, err := statIn(in.file, partial)
		if err != nil {
			continue
		}
		if found.Type != meta.TypeFile {
			_ = removeIn(in.file, partial)
			continue
		}
		file, err := openAsOwner(in.file, partial, unix.O_RDONLY)
		if err != nil {
			continue
		}
		d := &draft{in: in, file: file, entry: companionOf(partial)}
		isOurs := d.lock()
		if isOurs {
			d.remove()
		}
		file.Close()
	}
}

// lock reports whether the draft is this run's from now on. Where a file system has no locks, name's own check must do.
func (d *draft) lock() bool {
	err := inDir(d.file, "flock", func(fd int) error { return unix.Flock(fd, unix.LOCK_EX|unix.LOCK_NB) })
	if errors.Is(err, unix.EBADF) { // NFS gives a reader only a shared one
		err = inDir(d.file, "flock", func(fd int) error { return unix.Flock(fd, unix.LOCK_SH|unix.LOCK_NB) })
	}
	return !errors.Is(err, unix.EWOULDBLOCK) && d.isInPlace()
}

// isInPlace reports whether the file still has its partial name.
func (d *draft) isInPlace() bool {
	open, openErr := statOpen(d.file)
	named, err := statIn(d.in.file, d.file.Name())
	return openErr == nil && err == nil && isSameInode(&open, &named)
}

func (d *draft) remove() {
	if !d.isInPlace() {
		return // its partial name may be another run's by now
	}
	if d.entry != d.file.Name() {
		_ = removeIn(d.in.file, d.entry) // it may have been named, or never made
	}
	_ = removeIn(d.in.file, d.file.Name()) // or the next run will
}

// close removes whatever has not been named.
func (d *draft) close() {
	d.remove()
	d.file.Close() // seal has heard of any failure to write
}

// makeCompanion has a system call make the entry, in a directory and under a name.
func (d *draft) makeCompanion(op string, call func(at int, name string) error) error {
	d.entry = companionOf(d.file.Name())
	_ = removeIn(d.in.file, d.entry) // one may have outlived its file
	return inDir(d.in.file, op, func(at int) error { return call(at, d.entry) })
}

// seal makes the contents durable, which a file system may otherwise do long after the name, and returns what was made.
func (d *draft) seal() (*meta.Attr, error) {
	if d.entry == d.file.Name() {
		// Some file systems of a network send a file, and tell of a failure, only when a descriptor of it is closed.
		err := cmp.Or(d.file.Sync(), inDir(d.file, "close", closeDuplicate))
		if err != nil {
			return nil, err
		}
	}
	made, err := statIn(d.in.file, d.entry)
	return &made, err
}

func closeDuplicate(fd int) error {
	duplicate, err := unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return unix.Close(duplicate)
}

// name gives a sealed entry its own name, if that still has what was examined, which may be nil. It fails with errOvertaken otherwise.
func (d *draft) name(name string, examined *meta.Attr, isAsked bool) error {
	if !d.isInPlace() {
		return errPartialGone
	}
	if examined == nil {
		err := d.takeFree(name)
		if errors.Is(err, fs.ErrExist) {
			return errOvertaken
		}
		return err
	}
	hasExamined := func(name string) bool {
		now, err := statIn(d.in.file, name)
		if err != nil || !isSameInode(examined, &now) {
			return false
		}
		return isAsked || isUnchanged(examined, &now) && (now.Type != meta.TypeFile || isClosed(d.in.file, name))
	}
	if !hasExamined(name) {
		return errOvertaken
	}
	if isAsked {
		return d.rename(name, 0)
	}
	return d.exchange(name, hasExamined)
}

// exchange replaces what has a name. No rename can guard its target, but what an exchange takes can be looked at and
// put back. It lies under the companion name meanwhile, where the lock covers it. Not every file system can do this.
func (d *draft) exchange(name string, hasExamined func(name string) bool) error {
	if partial := d.file.Name(); d.entry == partial {
		err := d.makeCompanion("link", func(at int, companion string) error { return unix.Linkat(at, partial, at, companion, 0) })
		if err != nil {
			d.entry = partial
			return d.rename(name, 0)
		}
	}
	err := d.rename(name, unix.RENAME_EXCHANGE)
	switch {
	case lacksRenameFlags(err):
		return d.rename(name, 0)
	case err != nil || hasExamined(d.entry):
		return err
	}
	return cmp.Or(d.rename(name, unix.RENAME_EXCHANGE), errOvertaken)
}

// takeFree fails with fs.ErrExist if a name is taken, by the best means that the file system has.
func (d *draft) takeFree(name string) error {
	err := d.rename(name, unix.RENAME_NOREPLACE)
	if !lacksRenameFlags(err) {
		return err
	}
	d.in.naming.Lock()
	defer d.in.naming.Unlock()
	err = inDir(d.in.file, "link", func(at int) error { return unix.Linkat(at, d.entry, at, name, 0) })
	if err == nil || errors.Is(err, fs.ErrExist) {
		return err // close removes the partial name
	}
	_, err = statIn(d.in.file, name)
	if errors.Is(err, fs.ErrNotExist) {
		return d.rename(name, 0)
	}
	return cmp.Or(err, fs.ErrExist)
}

func (d *draft) rename(name string, flags uint) error {
	return inDir(d.in.file, "rename", func(at int) error {
		if flags == 0 {
			return unix.Renameat(at, d.entry, at, name)
		}
		return unix.Renameat2(at, d.entry, at, name, flags)
	})
}

// isClosed reports whether it can be shown that nobody has a file open for writing. Only then does the kernel grant a read lease.
// It asks no FUSE file system, and one that has no disk of its own, such as the archive's mount, may have writers elsewhere.
func isClosed(dir *os.File, name string) bool {
	file, err := openIn(dir, name, unix.O_RDONLY, 0)
	if err != nil {
		return false
	}
	defer file.Close() // which ends the lease
	found, err := statOpen(file)
	if err != nil || isOnFUSE(file) && !isPlainFUSEDisk(found.Parent) {
		return false
	}
	_, err = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	return err == nil
}

// isPlainFUSEDisk is true for such as ntfs-3g. A block device alone does not show it, since the archive's mount may have one.
func isPlainFUSEDisk(device uint64) bool {
	mounts, _ := os.ReadFile("/proc/self/mountinfo") // without it, nothing is shown
	number := fmt.Sprintf(" %d:%d ", unix.Major(device), unix.Minor(device))
	for line := range strings.Lines(string(mounts)) {
		if strings.Contains(line, number) {
			return strings.Contains(line, " - fuseblk ")
		}
	}
	return false
}

func lacksRenameFlags(err error) bool {
	return errors.Is(err, unix.EINVAL) || errors.Is(err, errors.ErrUnsupported)
}

func removeIn(dir *os.File, name string) error {
	return inDir(dir, "remove", func(at int) error { return unix.Unlinkat(at, name, 0) })
}

// syncFileSystem makes every name durable on the file system of a directory, those of new folders above it included.
func syncFileSystem(dir *os.File) error {
	err := inDir(dir, "sync", syncAll)
	if !errors.Is(err, unix.EBADF) { // which says that it was opened with O_PATH
		return err
	}
	opened, err := openIn(dir, ".", unix.O_DIRECTORY, 0)
	if errors.Is(err, fs.ErrPermission) { // the user may write the folder, and not read it
		unix.Sync()
		return nil
	}
	if err != nil {
		return err
	}
	defer opened.Close()
	return inDir(opened, "sync", syncAll)
}

// syncAll also syncs the directory itself, since FUSE passes no syncfs on. Some file systems know no such thing.
func syncAll(dir int) error {
	err := cmp.Or(unix.Syncfs(dir), unix.Fsync(dir))
	if err == unix.EINVAL {
		return nil
	}
	return err
}
