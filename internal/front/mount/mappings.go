package mount

import (
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// This file is about who has a file mapped. Linux does not tell the mount, and a mapping can be given no error but SIGBUS.

// mappingsIn returns the permissions, such as "rw-s", of a process's mappings of a file.
func (fs *filesystem) mappingsIn(process uint32, n *node) (permissions []string) {
	maps, _ := os.ReadFile(fmt.Sprintf("/proc/%d/maps", process)) // the process may be hidden from the mount
	device := fs.device.Load()
	file := []string{fmt.Sprintf("%02x:%02x", unix.Major(device), unix.Minor(device)), strconv.FormatUint(n.inode, 10)}
	for line := range strings.Lines(string(maps)) {
		if fields := strings.Fields(line); len(fields) >= 5 && slices.Equal(fields[3:5], file) {
			permissions = append(permissions, fields[1])
		}
	}
	return permissions
}

// staysBehind reports whether a lock is to leave a view its version: that is mapped, and
// neither the locker nor anybody who writes or takes locks can be using the view. It needs the work lock.
func (fs *filesystem) staysBehind(v *view, taken lock) bool {
	n, kept := v.node, v.keptVersion()
	mayServeLocker := func(h *handle) bool {
		return h.view == v && (h.writes() || h.takesLocks || h.process == 0 || h.isOfProcess(taken.pid) || h.isOfProcess(taken.handle.usingProcess()))
	}
	if kept == nil || slices.ContainsFunc(n.handles, mayServeLocker) {
		return false
	}
	isMapped := slices.ContainsFunc(v.readers(), func(h *handle) bool { return len(fs.mappingsIn(h.process, n)) > 0 })
	return isMapped && v.begun && !fs.mayHaveInherited(taken.pid, v)
}

// mayHaveInherited reports whether a process that has a file open may be using a view which another has opened.
func (fs *filesystem) mayHaveInherited(process uint32, v *view) bool {
	k, found := fs.findInThread(v, process)
	if found {
		k.Close()
		return true
	}
	isHidden := len(fs.descriptorsIn(process, v.node)) == 0
	return isHidden || len(fs.mappingsIn(process, v.node)) > 0 // only root may see which view a mapping is of
}
