package main

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// systemd takes a mount without _netdev for a local disk, and at a shutdown stops the network and the warden beside its writers.
// So a mount whose line lacks that option has mount(8) add it to its note (journal/a-mount-keeps-its-source.md).

// callerPatience is far longer than mount(8) outlives its helper.
const callerPatience = 5 * time.Second

// lacksNetdev is false for an ordinary user, who may change no note, and for a caller that is not mount(8), which keeps none.
func (m *mounter) lacksNetdev() bool {
	caller, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", os.Getppid()))
	return os.Geteuid() == 0 && string(caller) == "mount\n" && !slices.Contains(mountOption.FindAllString(strings.Join(m.options, ","), -1), "_netdev")
}

// dropLeftNote removes the note that noteNetdev leaves if its mount is unmounted at once. That names no
// source, and so matches no mount, but mount(8) would put the next mount's _netdev into it.
func dropLeftNote(dir string) {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, dir, unix.AT_STATX_DONT_SYNC|unix.AT_NO_AUTOMOUNT, 0, &stat)
	if err != nil || stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0 {
		return // a note would be that of what is mounted there
	}
	_ = exec.Command("/bin/umount", "--fake", "--internal-only", "--no-canonicalize", dir).Run() // there is seldom one
}

// noteNetdev waits for the helper's caller to end. If mount(8) found a note, it would leave out the options that only it knows.
func noteNetdev(caller int, dir string) error {
	ended, err := unix.PidfdOpen(caller, 0)
	if err == nil {
		for began := time.Now(); time.Since(began) < callerPatience; {
			_, err = unix.Poll([]unix.PollFd{{Fd: int32(ended), Events: unix.POLLIN}}, int(callerPatience.Milliseconds()))
			if err != unix.EINTR {
				break
			}
		}
		unix.Close(ended)
	}
	printed, err := exec.Command("/bin/mount", "--fake", "--internal-only", "--no-canonicalize", "--options-source=mtab", "--options=remount,_netdev", "--target", dir).CombinedOutput()
	if err != nil {
		return fmt.Errorf("add _netdev to the options of %s, or a shutdown may lose what is being written there: %w: %s", dir, err, printed)
	}
	return nil
}
