package blob

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/daemon/gateway/gatewaytest"
)

// hangingServer answers no lookup and no statfs while it is locked.
type hangingServer struct {
	fuse.RawFileSystem
	sync.RWMutex
}

func (s *hangingServer) Lookup(cancel <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	s.RLock()
	defer s.RUnlock()
	return s.RawFileSystem.Lookup(cancel, header, name, out)
}

func (s *hangingServer) StatFs(cancel <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	s.RLock()
	defer s.RUnlock()
	return s.RawFileSystem.StatFs(cancel, header, out)
}

func TestCallsOnAShareThatHangsEndAndWorkAgainLater(t *testing.T) {
	served, point := t.TempDir(), t.TempDir()
	gatewaytest.Must(0, os.WriteFile(filepath.Join(served, "blob"), []byte("text"), 0o400))
	server := &hangingServer{RawFileSystem: fs.NewNodeFS(gatewaytest.Must(fs.NewLoopbackRoot(served)), &fs.Options{})}
	mounted := gatewaytest.Must(fuse.NewServer(server, point, &fuse.MountOptions{DirectMount: true}))
	go mounted.Serve()
	gatewaytest.Must(0, mounted.WaitMount())
	defer gatewaytest.Eventually(t, "the share is unmounted", func() bool { return mounted.Unmount() == nil })
	shortenStalls(t)

	ctx, share, buffer := t.Context(), (&folder{path: point}).bounded(), make([]byte, 4)
	server.Lock()
	resume := sync.OnceFunc(server.Unlock)
	defer time.AfterFunc(time.Minute, resume).Stop()
	for name, call := range map[string]func() error{
		"find":      func() error { return share.find(ctx, "blob") },
		"getRange":  func() error { return share.getRange(ctx, "blob", buffer, 0) },
		"get":       func() error { _, err := share.get(ctx, "blob"); return err },
		"put":       func() error { return share.put(ctx, "d/new", io.NewSectionReader(strings.NewReader("new"), 0, 3)) },
		"stage":     func() error { _, err := share.stage(ctx, "d/staged"); return err },
		"open":      func() error { return failureOf(openFolder(point)) },
		"list":      func() error { return failureOf(namesIn(share.list(ctx, "d"))) },
		"duplicate": func() error { return share.duplicate(ctx, "blob", "d/copy", 4) },
	} {
		if err := call(); !errors.Is(err, errShareHangs) {
			t.Errorf("%s gave %v", name, err)
		}
	}
	if inside := filepath.Join(point, "e"); otherAddress(inside, served) != inside || !errors.Is(share.find(ctx, "blob"), errShareHangs) {
		t.Error("comparing two addresses waited for the share")
	}
	resume()
	gatewaytest.Eventually(t, "it is read again", func() bool { return share.getRange(ctx, "blob", buffer, 0) == nil && string(buffer) == "text" })
	gatewaytest.Must(0, errors.Join(os.Mkdir(filepath.Join(served, "e"), 0o700), os.WriteFile(filepath.Join(served, "e/blob"), nil, 0o400)))
	gatewaytest.Eventually(t, "it is listed again", func() bool {
		names, err := namesIn(share.list(ctx, "e"))
		return err == nil && len(names) == 1
	})
}
