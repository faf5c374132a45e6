package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"ledgerline/internal/front/mount/mounttest"
)

// trigger stands in for autofs, which not every kernel has. That would keep any caller outside this process group waiting.
type trigger struct {
	fuse.RawFileSystem
	// stranger and last are callers' threads.
	stranger, last atomic.Int64
}

func (t *trigger) note(header *fuse.InHeader) {
	t.last.Store(int64(header.Pid))
	group, err := syscall.Getpgid(int(header.Pid))
	if err == nil && group != syscall.Getpgrp() {
		t.stranger.Store(int64(header.Pid))
	}
}

func (t *trigger) GetAttr(_ <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	t.note(&in.InHeader)
	out.Mode = syscall.S_IFDIR | 0o755
	return fuse.OK
}

func testAutomount(t *testing.T) {
	mounttest.NeedRoot(t, "to mount over a mount")
	dir, helper := mounttest.Dir(t), filepath.Join(t.TempDir(), mountHelperName)
	must(0, os.Symlink(must(exec.LookPath("ledgerline")), helper))
	beneath := &trigger{RawFileSystem: fuse.NewDefaultRawFileSystem()}
	server := must(fuse.NewServer(beneath, dir, &fuse.MountOptions{DirectMountStrict: true}))
	go server.Serve()
	defer unix.Unmount(dir, unix.MNT_DETACH)
	must(0, server.WaitMount())

	printed, err := exec.Command(helper, os.Getenv(configVariable), dir).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, printed)
	}
	defer unix.Unmount(dir, unix.MNT_DETACH)
	if beneath.stranger.Load() != 0 || beneath.last.Load() == 0 {
		t.Errorf("the directory was touched by thread %d, from outside the automounter's process group", beneath.stranger.Load())
	}
	session, err := unix.Getsid(int(beneath.last.Load()))
	if err == nil && session == must(unix.Getsid(0)) {
		t.Error("the server stays in its caller's session, and would end with that")
	}
}
