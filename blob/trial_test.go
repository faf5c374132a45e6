package blob

import (
	"context"
	"errors"
	"os"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// fullDisk has no block left.
type fullDisk struct{ fs.Inode }

func (*fullDisk) Statfs(_ context.Context, out *fuse.StatfsOut) syscall.Errno {
	out.Blocks = 100
	return 0
}

func TestAFolderThatIsReadOnlyOrFullFailsItsTrial(t *testing.T) {
	gatewaytest.Must(0, (&folder{path: t.TempDir()}).trySaving("."))
	for option, want := range map[string]error{"ro": syscall.EROFS, "rw": syscall.ENOSPC} {
		point := t.TempDir()
		options := &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true, Options: []string{option}}}
		mounted := gatewaytest.Must(fs.Mount(point, new(fullDisk), options))
		s := &Store{backend: (&folder{path: point}).bounded(), cluster: "."}
		if err := s.trySaving(t.Context()); !errors.Is(err, want) {
			t.Errorf("%s: the trial gave %v", option, err)
		}
		gatewaytest.Eventually(t, "it is unmounted", func() bool { return mounted.Unmount() == nil })
	}
}

// failingFile takes no bytes, or takes them and cannot make them last.
type failingFile struct{ atWrite, atSync syscall.Errno }

func (f failingFile) Write(_ context.Context, data []byte, _ int64) (uint32, syscall.Errno) {
	return uint32(len(data)), f.atWrite
}

func (f failingFile) Fsync(context.Context, uint32) syscall.Errno { return f.atSync }

// failingDisk has room, every folder, and no files without a name.
type failingDisk struct {
	fs.Inode
	file failingFile
}

func (d *failingDisk) Lookup(ctx context.Context, name string, _ *fuse.EntryOut) (*fs.Inode, syscall.Errno) {
	if name != "00" {
		return nil, syscall.ENOENT
	}
	return d.NewInode(ctx, &failingDisk{file: d.file}, fs.StableAttr{Mode: syscall.S_IFDIR}), 0
}

func (d *failingDisk) Create(ctx context.Context, _ string, _, _ uint32, _ *fuse.EntryOut) (*fs.Inode, fs.FileHandle, uint32, syscall.Errno) {
	return d.NewInode(ctx, new(fs.Inode), fs.StableAttr{}), d.file, 0, 0
}

func TestAFolderThatFailsOnlyAtTheWriteFailsItsTrial(t *testing.T) {
	sound := t.TempDir()
	gatewaytest.Must(0, os.Mkdir(sound+"/00", 0o700))
	gatewaytest.Must(0, (&folder{path: sound}).tryWriting("."))
	if left := gatewaytest.Must(os.ReadDir(sound + "/00")); len(left) > 0 {
		t.Errorf("the trial has left %v", left)
	}
	for _, file := range []failingFile{{atWrite: syscall.EDQUOT}, {atSync: syscall.EIO}} {
		point := t.TempDir()
		mounted := gatewaytest.Must(fs.Mount(point, &failingDisk{file: file}, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}}))
		s, trial := &Store{backend: (&folder{path: point}).bounded(), cluster: "."}, new(Trial)
		for range 2 {
			if err := trial.tryWriting(s); !errors.Is(err, file.atWrite+file.atSync) {
				t.Errorf("%+v: the trial gave %v", file, err)
			}
		}
		gatewaytest.Eventually(t, "it is unmounted", func() bool { return mounted.Unmount() == nil })
	}
}
