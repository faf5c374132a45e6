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
	for line := range strings.Lines(string(maps)) {
		if fields := strings.Fields(line); fs.isMappingOf(fields, n) {
			permissions = append(permissions, fields[1])
		}
	}
	return permissions
}

// isMappingOf takes the fields of a line of /proc/PID/maps.
func (fs *filesystem) isMappingOf(fields []string, n *node) bool {
	device := fs.device.Load()
	return len(fields) >= 5 && fields[4] == strconv.FormatUint(n.inode, 10) && fields[3] == fmt.Sprintf("%02x:%02x", unix.Major(device), unix.Minor(device))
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
	return v.begun && !fs.mayHaveInherited(taken.pid, v) && fs.isMappedByReader(v)
}

// isMappedByReader also finds a child that has inherited a descriptor or a mapping. It needs the work lock.
func (fs *filesystem) isMappedByReader(v *view) bool {
	maps := func(process uint32) bool { return len(fs.mappingsIn(process, v.node)) > 0 && fs.mayUse(process, v) }
	if slices.ContainsFunc(v.readers(), func(h *handle) bool { return maps(h.process) }) {
		return true
	}
	return len(v.readers()) > 0 && anyProcess(func(process uint32) bool {
		// A writer may have its memory locked while its pages wait for the work lock.
		writes := slices.ContainsFunc(v.node.handles, func(h *handle) bool { return h.writes() && h.isOfProcess(process) })
		return !writes && maps(process)
	})
}

// mayHaveInherited reports whether a process that has a file open may be using a view which another has opened.
func (fs *filesystem) mayHaveInherited(process uint32, v *view) bool {
	isHidden := len(fs.descriptorsIn(process, v.node)) == 0
	return isHidden || fs.mayUse(process, v)
}

// mayUse reports whether a process has a descriptor or a mapping of a view, or a mapping that may be of it.
func (fs *filesystem) mayUse(process uint32, v *view) bool {
	k, found := fs.findInThread(v, process)
	if found {
		k.Close()
		return true
	}
	return len(fs.mappingsIn(process, v.node)) > 0 && !showsMappedFiles(process)
}

// showsMappedFiles reports whether the mount may see which view each of a process's mappings is of. Only root may.
func showsMappedFiles(process uint32) bool {
	dir := fmt.Sprintf("/proc/%d/map_files/", process)
	entries, _ := os.ReadDir(dir) // it then has none
	if len(entries) == 0 {
		return false
	}
	_, _, err := identify(dir + entries[0].Name())
	return err == nil
}

// anyProcess goes through those that /proc shows.
func anyProcess(matches func(process uint32) bool) bool {
	entries, _ := os.ReadDir("/proc") // it may show none
	return slices.ContainsFunc(entries, func(entry os.DirEntry) bool {
		process, err := strconv.ParseUint(entry.Name(), 10, 32)
		return err == nil && matches(uint32(process))
	})
}
