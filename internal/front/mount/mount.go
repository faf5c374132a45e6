// Package mount serves the namespace to the kernel through FUSE.
//
// The kernel's node IDs are the cell's inode numbers, so nearly every call is
// one request and the mount keeps no tree. What it does keep is the contents of
// open files (package contents), each stored as a whole when it is closed or
// synced. A file that another client saves meanwhile gets a further node ID
// (see view). docs/using/MOUNT.md says what users may rely on.
package mount

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

const (
	// Patience is how long a call waits for the cell before it fails. Programs
	// do not retry system calls, so it must outlast an election or a restart.
	Patience = 30 * time.Second
	// lingerTime is how long a mount that is busy is still served once detached.
	lingerTime = 3 * time.Second

	maxTransferBytes = 1 << 20
)

// Options say how to mount.
type Options struct {
	// Source is the file that Linux is to list as the mount's source, if mount(8) was given one.
	Source string
	// Cache is how long the kernel may reuse names and attributes. Only with 0 is none ever stale.
	Cache time.Duration
	// ReadOnly has the kernel refuse every change with EROFS, so that nothing is written to the store.
	ReadOnly bool
	// NoExec has the kernel run no program from the mount.
	NoExec bool
	// Sync saves a file at each write. It is off because each save stores the whole file, and shows others one that is half written.
	// Turn it on for small files whose writer relies on syncfs, where Linux does not pass that on (journal/a-mount-that-hears-no-syncfs.md).
	Sync bool
	Log  *slog.Logger
	// intercept lets a test stand between the kernel and the mount.
	intercept func(fuse.RawFileSystem) fuse.RawFileSystem
	// guest lets a test that runs as root mount for another local user.
	guest *meta.User
}

// Mount is a mounted namespace.
type Mount struct {
	dir string
	fs  *filesystem
}

// filesystem answers the kernel. Except in a wait for a lock it ignores interrupts, because
// a write that was abandoned could not say whether it took effect; Patience bounds the wait.
type filesystem struct {
	fuse.RawFileSystem // refuses what is not implemented
	Options
	server *server
	cell   *cell
	store  *blob.Store
	// shared says that every user of the machine may use the mount, each as
	// themselves. Otherwise only its owner may, as the certificate's user.
	shared bool
	// exceedsCertificate says that the kernel may allow the mount's user more than the cell will.
	exceedsCertificate bool
	// dir is the absolute path that it was mounted on.
	dir string
	// moving holds a value while the kernel is being shown where a directory has gone.
	moving chan struct{}
	// walker is the process that does so, or 0.
	walker atomic.Uint32
	// device is the number that the kernel gave this mount. It is known only once requests are being served.
	device atomic.Uint64

	// remembered counts the bytes that rememberPages has been given, and is the time by which pages grow old.
	remembered atomic.Int64

	// sought has the *view that each thread in lookUpView wants.
	sought sync.Map
	// whileLocked has the func() that each thread in withInodeLocked wants run.
	whileLocked sync.Map

	turnedBack turnedBack
	sightings  sightings
	// unshownMoves has the directory that a lookup has found in a new parent, until its thread is at that parent again.
	unshownMoves notes[witness, unshownMove]
	// unseenRefusals has for each file the time at which admit last refused a caller with the number 0.
	unseenRefusals notes[uint64, time.Time]
	// foundDirectories has the latest for each thread.
	foundDirectories notes[uint32, foundDirectory]
	// outdatedOpens has the file's version for each open that admit has refused, until it is tried again.
	outdatedOpens notes[refusedOpen, uint64]
	// lookingAgain has the threads whose open shouldLookAgain has turned back, until their next.
	lookingAgain notes[uint32, struct{}]

	nodes    *nodes
	tree     *kernelTree
	moves    moveReader
	handles  table[handle]
	listings table[listing]
	// pauses holds one entry for each handle that was closed with its save, until it is released or opened again.
	pauses table[pause]
	// releases holds a channel for each release that is under way, and so at most one for each file that was open.
	releases table[chan struct{}]
	// retries holds a channel for the outcome of each release that has left that table to keep trying, which it does until ending is closed.
	retries table[chan error]
	ending  chan struct{}
	// isLeaving says that the mount is about to end, though the kernel is still using it.
	isLeaving atomic.Bool
	// closedMappers has as its keys each *handle that may be mapped, from its first close to the end of its release.
	closedMappers sync.Map
	losses        losses
	// foundViews has the ID of the view that a thread last looked up, of a file that may be mapped.
	foundViews notes[witness, uint64]
}

// Start mounts the namespace at dir. It is shared if root mounts it with an
// administrator's certificate.
func Start(ctx context.Context, dir string, c *client.Client, store *blob.Store, options Options) (*Mount, error) {
	fs := &filesystem{RawFileSystem: fuse.NewDefaultRawFileSystem(), Options: options, cell: &cell{client: c, log: options.Log}, store: store}
	fs.cell.afterLoss = fs.reopenAll
	fs.ending = make(chan struct{})
	fs.moving = make(chan struct{}, 1)
	ctx = client.PassingRoot(ctx)
	root, err := c.Stat(ctx, "/")
	if err != nil {
		return nil, err
	}
	fs.dir, err = filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	fs.nodes = newNodes()
	fs.tree = newKernelTree()
	fs.moves.filesystem = fs
	_, err = c.Do(ctx, &meta.Request{Op: meta.OpStat, As: superuser})
	if err != nil && !errors.Is(err, meta.NotPermitted) {
		return nil, err
	}
	isAdministrator := err == nil
	local, err := localUser()
	if err != nil {
		return nil, err
	}
	local = *cmp.Or(options.guest, &local)
	fs.shared = isAdministrator && local.UID == 0
	if !fs.shared {
		fs.nodes.alias = newAlias(local, c.User())
		fs.exceedsCertificate = c.User().UID != 0 && !haveSameRights(local, c.User())
	}
	fs.nodes.remember(root, false)

	// Unlike a stat, this is never answered from the kernel's cache.
	err = syscall.Statfs(dir, new(syscall.Statfs_t))
	if errors.Is(err, syscall.ENOTCONN) {
		_ = unmount(fs.dir, lazily) // a mount that was killed left it; a failure shows below
	}
	if info, err := os.Stat(dir); err != nil || !info.IsDir() {
		return nil, fmt.Errorf("%s is not a directory to mount on", dir)
	}
	server, err := fs.connect()
	if err != nil {
		return nil, fmt.Errorf("mounting needs /dev/fuse, and either root or fusermount3: %w", err)
	}
	fs.server = server
	go server.Serve()
	if err := server.WaitMount(); err != nil {
		return nil, errors.Join(err, unmount(fs.dir, lazily))
	}
	device, _, err := identify(dir)
	if err != nil {
		return nil, errors.Join(err, unmount(fs.dir, lazily))
	}
	fs.device.Store(device)
	return &Mount{dir: dir, fs: fs}, nil
}

// connect mounts the file system, in the way that hears of syncfs if it can.
func (fs *filesystem) connect() (*server, error) {
	fs.moves.begin()
	s, why := newServer(fs, fs.attachToDisk)
	if why == nil {
		s.awaitsDestroy.Store(true)
		return s, nil
	}
	s, err := newServer(fs, fs.attachPlainly)
	if err == nil && !fs.ReadOnly && !fs.Sync {
		fs.Log.Warn("Linux does not tell this mount of sync and syncfs, so those save no file that is still open; close and fsync do", "why", why)
	}
	return s, err
}

func (fs *filesystem) protocolOptions() *fuse.MountOptions {
	return &fuse.MountOptions{
		MaxWrite: maxTransferBytes,
		// Reads travel in the background, and each may wait for the store.
		MaxBackground: 256,
		// Without a cache the kernel would ask again for all that a listing told it.
		DisableReadDirPlus: fs.Cache == 0,
		// Opening with O_TRUNC need not store an empty version first. A descriptor
		// that reads past the kernel's pages may not be mapped shared, since those are not to be trusted.
		ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC,
		// Left to the kernel, locks would hold on this machine alone.
		EnableLocks: true,
		// Close-to-open needs no request for each read.
		DisabledCapabilities: fuse.CAP_AUTO_INVAL_DATA,
	}
}

// Run serves until ctx ends or somebody unmounts the directory.
func (m *Mount) Run(ctx context.Context) (err error) {
	defer m.fs.cell.close()
	defer func() { err = errors.Join(err, m.fs.finishRetries()) }()
	unmounted := make(chan struct{})
	go func() {
		m.fs.server.Wait()
		close(unmounted)
	}()
	select {
	case <-unmounted:
	case <-ctx.Done():
		var busy atomic.Bool
		m.fs.awaitMappersReleases()
		go m.unmount(&busy)
		select {
		case <-unmounted:
		case <-time.After(lingerTime):
			if busy.Load() || len(m.fs.handles.all()) > 0 {
				m.fs.isLeaving.Store(true)
				return m.leaveUnfinished(m.fs.handles.all())
			}
			return nil // another mount namespace has a copy, which nobody is using
		}
	}
	return m.releaseClosedFiles()
}

func (m *Mount) errStillInUse() error {
	return fmt.Errorf("%s was still in use; what was written and neither closed nor synced is lost", m.dir)
}

// unmount takes the mount off its directory, and detaches it if it is busy. It may
// not return while the kernel has any use for the mount, in any mount namespace.
func (m *Mount) unmount(busy *atomic.Bool) {
	if m.fs.isOnItsDirectory() && unmount(m.fs.dir, unlessBusy) == nil {
		return
	}
	busy.Store(true)
	if !m.fs.isOnItsDirectory() {
		return
	}
	err := unmount(m.fs.dir, lazily)
	if err != nil {
		m.fs.Log.Error("the mount is busy, and could not be detached", "error", err)
	}
}

// isOnItsDirectory is false once the mount is detached or covered. Unmounting the path would then end another.
func (fs *filesystem) isOnItsDirectory() bool {
	device, _, err := identify(fs.dir)
	return err == nil && device == fs.device.Load()
}

// inodeAt returns 0 for a path that leads to no file of this mount.
func (fs *filesystem) inodeAt(path string) uint64 {
	device, inode, err := identify(path)
	if err != nil || device != fs.device.Load() {
		return 0
	}
	return inode
}

// identify says which file a path leads to, without asking that file's server, or having an automounter mount it again.
func identify(path string) (device, inode uint64, err error) {
	var stat unix.Statx_t
	err = unix.Statx(unix.AT_FDCWD, path, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, unix.STATX_INO, &stat)
	return unix.Mkdev(stat.Dev_major, stat.Dev_minor), stat.Ino, err
}

func (fs *filesystem) String() string { return "ledgerline" }
