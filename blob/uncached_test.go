package blob

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// keptFile is served as by NFS: the kernel keeps its pages between opens.
type keptFile struct {
	fs.MemRegularFile
	hasRotted atomic.Bool
}

func (f *keptFile) Read(_ context.Context, _ fs.FileHandle, _ []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	text := "text"
	if f.hasRotted.Load() {
		text = "rott"
	}
	return fuse.ReadResultData([]byte(text)[min(offset, 4):]), 0
}

func (f *keptFile) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_KEEP_CACHE, 0
}

func TestACheckOnAShareReadsNoCachedPage(t *testing.T) {
	ctx, point, root := t.Context(), t.TempDir(), new(fs.Inode)
	served := &keptFile{MemRegularFile: fs.MemRegularFile{Data: []byte("text"), Attr: fuse.Attr{Mode: 0o400}}}
	options := &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}}
	options.OnAdd = func(ctx context.Context) {
		root.AddChild("blob", root.NewPersistentInode(ctx, served, fs.StableAttr{}), false)
	}
	mounted := gatewaytest.Must(fs.Mount(point, root, options))
	defer gatewaytest.Eventually(t, "the share is unmounted", func() bool { return mounted.Unmount() == nil })

	s := &Store{backend: (&folder{path: point}).bounded()}
	file := &meta.Attr{Size: 4, Digest: sha256.Sum256([]byte("text"))}
	gatewaytest.Must(s.rehash(ctx, origin{name: "blob"}, file, nil))
	gatewaytest.Must(os.ReadFile(filepath.Join(point, "blob")))
	served.hasRotted.Store(true)
	_, err := s.rehash(ctx, origin{name: "blob"}, file, nil)
	if !errors.Is(err, ErrCorrupt) {
		t.Errorf("the damaged blob gave %v", err)
	}
}
