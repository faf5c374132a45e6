package confine

import (
	"fmt"
	"io/fs"
	"os"

	"github.com/landlock-lsm/go-landlock/landlock"
	kernel "github.com/landlock-lsm/go-landlock/landlock/syscall"
	"golang.org/x/sys/unix"
)

// What may be done with a file, or with every file beneath a folder. Nothing
// may be made but plain files and folders, so that a warden which writes or
// wipes there meets no link, pipe or device.
const (
	mayRead  = kernel.AccessFSReadFile
	mayRun   = mayRead | kernel.AccessFSExecute
	mayWrite = mayRead | kernel.AccessFSWriteFile | kernel.AccessFSTruncate
	mayOwn   = mayWrite | kernel.AccessFSMakeReg | kernel.AccessFSMakeDir |
		kernel.AccessFSRemoveFile | kernel.AccessFSRemoveDir | kernel.AccessFSRefer
)

// grant opens one path to the program.
type grant struct {
	path   string
	access landlock.AccessFSSet
}

// grants lists all of the file system that the program needs.
func (p *Policy) grants() []grant {
	grants := []grant{{p.Folder, mayOwn}, {p.Program, mayRun}}
	for _, file := range p.Files {
		grants = append(grants, grant{file, mayWrite})
	}
	for _, system := range []grant{
		// For a program that was built with cgo.
		{"/lib", mayRun}, {"/lib64", mayRun}, {"/usr/lib", mayRun}, {"/usr/lib64", mayRun}, {"/etc/ld.so.cache", mayRead},
		// For its peers' names, and the times in its log.
		{"/etc/hosts", mayRead}, {"/etc/resolv.conf", mayRead}, {"/etc/nsswitch.conf", mayRead}, {"/etc/localtime", mayRead},
		// For the Go runtime, and the metrics.
		{"/proc", 0}, {fmt.Sprint("/proc/", os.Getpid()), mayRead}, {"/proc/stat", mayRead},
		{"/sys/fs/cgroup", mayRead}, {"/sys/kernel/mm/transparent_hugepage", mayRead},
		{"/dev/urandom", mayRead},
	} {
		if _, err := os.Stat(system.path); err == nil {
			grants = append(grants, system)
		}
	}
	return grants
}

// The versions of Landlock that first governed truncation, and ports.
const (
	truncationVersion = 3
	portsVersion      = 4
)

const dnsPort = 53

// restrict enforces as much as the kernel can, which includes that the program
// traces and signals no process but itself. Files and ports share one rule set:
// a second, for ports alone, would forbid every rename between folders.
func restrict(grants []grant, ports []uint16) (version int, err error) {
	if version, err = kernel.LandlockGetABIVersion(); err != nil {
		return 0, lackIfRefused(err)
	}
	rules := []landlock.Rule{landlock.BindUDP(0), landlock.ConnectSendUDP(dnsPort)}
	for _, port := range ports {
		rules = append(rules, landlock.ConnectTCP(port))
	}
	for _, g := range grants {
		info, err := os.Stat(g.path)
		if err != nil {
			return 0, err
		}
		if g.access != 0 {
			rules = append(rules, landlock.PathAccess(g.accessTo(info), g.path))
		}
	}
	ruleset, _, err := landlock.V10.BestEffort().NewRulesetFD(rules...)
	if err != nil || ruleset < 0 {
		return 0, lackIfRefused(err)
	}
	defer unix.Close(ruleset)
	return version, lackIfRefused(kernel.LandlockRestrictSelf(ruleset, 0))
}

func (g grant) accessTo(info fs.FileInfo) landlock.AccessFSSet {
	if info.IsDir() {
		return g.access | kernel.AccessFSReadDir
	}
	return g.access
}

func atLeast(wanted, version int) error {
	if version < wanted {
		return lack{fmt.Errorf("the kernel has version %d of Landlock, and not %d", version, wanted)}
	}
	return nil
}
