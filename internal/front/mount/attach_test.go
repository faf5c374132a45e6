package mount

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"ledgerline/internal/front/mount/mounttest"
)

func TestNoChildOfAMountHasItsDevice(t *testing.T) {
	newRig(t).mountDeaf()
	if listed := string(must(exec.Command("ls", "-l", "/proc/self/fd/").Output())); strings.Contains(listed, "/dev/fuse") {
		t.Errorf("it has\n%s", listed)
	}
}

func TestTheHelperMountsWithAllOptions(t *testing.T) {
	fs := &filesystem{dir: mounttest.Dir(t), Options: Options{ReadOnly: true, NoExec: true, Sync: true}}
	device := must(fs.attachByHelper())
	defer device.Close()
	want := fmt.Sprintf("ledgerline %s fuse.ledgerline ro,sync,nosuid,nodev,noexec,", fs.dir)
	_, rest, found := strings.Cut(string(must(os.ReadFile("/proc/self/mounts"))), want)
	if options, _, _ := strings.Cut(rest, " "); !found || !strings.Contains(options, "default_permissions") {
		t.Errorf("no mount is listed as %s with default_permissions", want)
	}
	if must(unix.FcntlInt(device.Fd(), unix.F_GETFD, 0)) != unix.FD_CLOEXEC {
		t.Error("children would have the device")
	}
}

func TestAMountWithoutADiskIsListedUnderItsSource(t *testing.T) {
	mounttest.NeedRoot(t, "to mount directly")
	source := filepath.Join(t.TempDir(), `client,\.toml`)
	must(0, os.WriteFile(source, nil, 0o600))
	for _, attach := range []func(*filesystem) (*os.File, error){(*filesystem).attachPlainly, (*filesystem).attachByHelper} {
		fs := &filesystem{dir: mounttest.Dir(t), Options: Options{Source: source}}
		device := must(attach(fs))
		defer device.Close()
		want := fmt.Sprintf("%s %s fuse.ledgerline ", strings.ReplaceAll(source, `\`, `\134`), fs.dir)
		if !strings.Contains(string(must(os.ReadFile("/proc/self/mounts"))), want) {
			t.Errorf("no mount is listed as %s", want)
		}
	}
}

func TestAnOrdinaryUserDetachesHerMountByTheHelper(t *testing.T) {
	mounttest.NeedRoot(t, "to act as another user")
	dir := mounttest.Dir(t)
	must(0, os.Chmod(dir, 0o755))
	script := exec.Command("sh", "-c", `printf '#!/bin/sh\necho "$@"; exit 1' > fusermount3; cp "$0" program; chmod 755 *`, must(os.Executable()))
	script.Dir = dir
	must(0, script.Run())
	unmounting := &exec.Cmd{
		Path: dir + "/program", Args: []string{unmounter, dir, string(lazily)}, Env: []string{"PATH=" + dir},
		SysProcAttr: &unix.SysProcAttr{Credential: &syscall.Credential{Uid: 1000, Gid: 1000}},
	}
	err := runQuietly(unmounting)
	if err == nil || !strings.HasSuffix(err.Error(), "-uz "+dir) {
		t.Errorf("the helper was not asked: %v", err)
	}
}
