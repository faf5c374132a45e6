package blob

import (
	"context"
	"errors"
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
