package main

import (
	"log"

	"github.com/landlock-lsm/go-landlock/landlock"
	kernel "github.com/landlock-lsm/go-landlock/landlock/syscall"
)

// confine leaves the process no files but its keys, some folders, and what it needs to reach a bucket store by name.
// It can then neither read nor trace what holds the administrator's and the authority's keys.
func confine(keys string, folders []string) error {
	version, err := kernel.LandlockGetABIVersion()
	if err != nil || version == 0 {
		log.Print("warning: this kernel has no Landlock, so the front end can read all that its user can, the cluster's keys included")
		return nil
	}
	return landlock.V5.BestEffort().RestrictPaths(
		landlock.RODirs(keys),
		landlock.RWDirs(folders...).WithRefer(),
		landlock.RODirs("/proc/self", "/etc/ssl/certs", "/etc/pki/tls/certs", "/usr/share/ca-certificates", "/sys/fs/cgroup").IgnoreIfMissing(),
		landlock.ROFiles("/etc/hosts", "/etc/resolv.conf", "/etc/nsswitch.conf", "/etc/localtime", "/proc/stat").IgnoreIfMissing(),
	)
}
