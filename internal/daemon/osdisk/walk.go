package osdisk

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// This file goes through folders that a compromised executor has filled. It works by descriptors, so
// no name is too odd or too long and no link is followed, and it holds few names at a time.

// These bounds are far above what an honest node makes.
const (
	maxDepth   = 32
	maxEntries = 1 << 20
)

// namesAtOnce is how much of a folder is listed at a time.
const namesAtOnce = 1024

// ErrOvergrown says that a folder is not as any honest node leaves it.
var ErrOvergrown = fmt.Errorf("its folder has over %d levels or %d files", maxDepth, maxEntries)

// Entry is a file or a folder that Walk has come to. It is good only during the visit.
type Entry struct {
	unix.Stat_t
	parent *os.File
	name   string
	// top is the name in the walked folder itself that the entry is, or is beneath.
	top string
}

// IsDir reports whether the entry is a folder.
func (e *Entry) IsDir() bool { return e.Mode&unix.S_IFMT == unix.S_IFDIR }

// IsRegular reports whether the entry is a plain file.
func (e *Entry) IsRegular() bool { return e.Mode&unix.S_IFMT == unix.S_IFREG }

// Open follows no link, and waits for no pipe.
func (e *Entry) Open(flags int) (*os.File, error) { return openIn(e.parent, e.name, flags) }

// Chown gives the entry to a user and to the group of the same number.
func (e *Entry) Chown(user int) error {
	return failure("chown", e.name, unix.Fchownat(int(e.parent.Fd()), e.name, user, user, unix.AT_SYMLINK_NOFOLLOW))
}

func openIn(parent *os.File, name string, flags int) (*os.File, error) {
	descriptor, err := unix.Openat(int(parent.Fd()), name, flags|unix.O_NOFOLLOW|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return nil, failure("open", name, err)
	}
	return os.NewFile(uintptr(descriptor), name), nil
}

// failure quotes the name, which may be meant to forge a line of a log.
func failure(call, name string, err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%s %q: %w", call, name, err)
}

func openFolder(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_RDONLY|unix.O_DIRECTORY, 0)
}

// Walk visits the folder and then all that is in it, within the bounds, and returns ErrOvergrown if there is more.
// It goes on after any other failure, and returns the first. It passes over what vanishes meanwhile, and
// does not enter a folder that it has no right to, such as a mount point's lost+found.
func (d Dir) Walk(ctx context.Context, visit func(*Entry) error) error {
	top, err := openFolder(string(d))
	if err != nil {
		return err
	}
	defer top.Close()
	w := &walker{ctx: ctx, visit: visit}
	w.walk(top, ".", 0)
	if w.overgrown {
		return ErrOvergrown
	}
	return cmp.Or(ctx.Err(), w.first)
}

type walker struct {
	ctx       context.Context
	visit     func(*Entry) error
	top       string
	entries   int
	overgrown bool
	first     error
}

func (w *walker) note(err error) {
	if w.first == nil && !errors.Is(err, fs.ErrNotExist) {
		w.first = err
	}
}

func (w *walker) walk(parent *os.File, name string, depth int) {
	w.entries++
	if depth > maxDepth || w.entries > maxEntries {
		w.overgrown = true
		return
	}
	if depth == 1 {
		w.top = name
	}
	entry := &Entry{parent: parent, name: name, top: w.top}
	err := unix.Fstatat(int(parent.Fd()), name, &entry.Stat_t, unix.AT_SYMLINK_NOFOLLOW)
	if err != nil {
		w.note(failure("stat", name, err))
		return
	}
	w.note(w.visit(entry))
	if !entry.IsDir() {
		return
	}
	folder, err := entry.Open(unix.O_DIRECTORY)
	if err != nil {
		// A file may have taken the folder's name meanwhile.
		if !errors.Is(err, fs.ErrPermission) && !errors.Is(err, unix.ENOTDIR) {
			w.note(err)
		}
		return
	}
	defer folder.Close()
	for err == nil && w.entries <= maxEntries && w.ctx.Err() == nil {
		var names []string
		names, err = folder.Readdirnames(namesAtOnce)
		for _, name := range names {
			w.walk(folder, name, depth+1)
		}
	}
	if err != io.EOF {
		w.note(err)
	}
}

// empty removes all that is in a folder, of whatever depth, in a time that grows with the number of entries alone.
func empty(ctx context.Context, path string) error {
	top, err := openFolder(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	defer top.Close()
	r := &remover{ctx: ctx, top: top}
	err = r.clear(top, 0)
	for ; len(r.lifted) > 0; r.lifted = r.lifted[1:] {
		err = cmp.Or(err, r.remove(top, r.lifted[0], 1))
	}
	return cmp.Or(err, top.Sync())
}

// remover holds a descriptor for each level, and an executor can make more levels
// than there are descriptors. So it lifts deep folders to the top, for later.
type remover struct {
	ctx    context.Context
	top    *os.File
	lifted []string
}

// clear goes on after a failure, and returns the first.
func (r *remover) clear(folder *os.File, depth int) (first error) {
	for listed := 0; r.ctx.Err() == nil; {
		names, err := folder.Readdirnames(namesAtOnce)
		for _, name := range names {
			first = cmp.Or(first, r.remove(folder, name, depth+1))
		}
		listed += len(names)
		if err == io.EOF && first == nil && listed > namesAtOnce {
			// Some file systems skip names when others are removed in the middle of a listing.
			listed = 0
			_, err = folder.Seek(0, io.SeekStart)
		}
		if err == io.EOF || errors.Is(err, fs.ErrNotExist) {
			return first
		}
		if err != nil {
			return err
		}
	}
	return r.ctx.Err()
}

func (r *remover) remove(parent *os.File, name string, depth int) error {
	at := int(parent.Fd())
	err := unix.Unlinkat(at, name, 0)
	if err == unix.EISDIR {
		err = unix.Unlinkat(at, name, unix.AT_REMOVEDIR)
	}
	// A mount point is emptied, though it cannot go.
	if err == unix.ENOTEMPTY || err == unix.EEXIST || err == unix.EBUSY {
		err = r.removeFilled(parent, name, depth)
	} else {
		err = failure("remove", name, err)
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

func (r *remover) removeFilled(parent *os.File, name string, depth int) error {
	if depth > maxDepth {
		lifted := rand.Text()
		r.lifted = append(r.lifted, lifted)
		return failure("rename", name, unix.Renameat(int(parent.Fd()), name, int(r.top.Fd()), lifted))
	}
	folder, err := openIn(parent, name, unix.O_DIRECTORY)
	if err != nil {
		return err
	}
	defer folder.Close()
	err = r.clear(folder, depth)
	return cmp.Or(err, failure("remove", name, unix.Unlinkat(int(parent.Fd()), name, unix.AT_REMOVEDIR)))
}
