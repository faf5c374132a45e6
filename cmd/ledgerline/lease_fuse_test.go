package main

import (
	"context"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/front/mount/mounttest"
)

// signalledServer cannot answer without its tracer, like any server that starts a thread or gets a signal meanwhile.
type signalledServer struct{ fuse.RawFileSystem }

func (s signalledServer) GetAttr(cancel <-chan struct{}, in *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	signalOwnThread()
	return s.RawFileSystem.GetAttr(cancel, in, out)
}

func (s signalledServer) GetXAttr(<-chan struct{}, *fuse.InHeader, string, []byte) (uint32, fuse.Status) {
	signalOwnThread()
	return 0, fuse.ENOATTR
}

func signalOwnThread() { _ = syscall.Tgkill(os.Getpid(), syscall.Gettid(), syscall.SIGURG) }

func TestACommandUnderALeaseRunsAProgramFromItsOwnMount(t *testing.T) {
	const variable = "LEDGERLINE_TEST_MOUNT"
	if dir := os.Getenv(variable); dir != "" {
		source := t.TempDir()
		must(exec.Command("cp", must(exec.LookPath("true")), source).Output())
		root := must(fs.NewLoopbackRoot(source))
		// Root's mount is not nosuid, so its programs could confer rights.
		server := must(fuse.NewServer(signalledServer{fs.NewNodeFS(root, &fs.Options{})}, dir, &fuse.MountOptions{DirectMount: true, DirectMountFlags: syscall.MS_NODEV}))
		go server.Serve()
		must(0, server.WaitMount())
		// A Go program that starts one from its own mount can wait for itself.
		must(0, exec.Command("sh", "-c", `exec "$0"/true`, dir).Run())
		return
	}
	dir := mounttest.Dir(t)
	config, program := gatewaytest.Start(t, 1).Config(gatewaytest.Admin), buildHolder(t)
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	holder := exec.CommandContext(ctx, program, "lease", "hold", "--config", config, "--ttl", "1m", "/", "--", must(os.Executable()), "-test.run=^"+t.Name()+"$")
	holder.Env = append(os.Environ(), variable+"="+dir)
	holder.Cancel = func() error { return syscall.Unmount(dir, syscall.MNT_FORCE) }
	if printed, err := holder.CombinedOutput(); err != nil || ctx.Err() != nil {
		t.Errorf("it ended with %v, and its time with %v: %s", err, ctx.Err(), printed)
	}
}
