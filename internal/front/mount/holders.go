package mount

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// This file finds in /proc who can still write through a handle. Linux tells the mount of no fork or mapping, nor whether a close is the last.

// currentTick counts hundredths of a second since the boot, as /proc does.
func currentTick() uint64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_BOOTTIME, &now) // it fails only for a bad address
	return uint64(now.Nano() / int64(time.Second/100))
}

// newestProcess changes with each fork. It is empty if that is not known.
func newestProcess() string {
	load, _ := os.ReadFile("/proc/loadavg")
	return string(load[strings.LastIndexByte(string(load), ' ')+1:])
}

func childrenOf(process uint32) (children []uint32) {
	threads, _ := os.ReadDir(fmt.Sprintf("/proc/%d/task", process)) // the process may be gone, or hidden from the mount
	for _, thread := range threads {
		list, _ := os.ReadFile(fmt.Sprintf("/proc/%d/task/%s/children", process, thread.Name()))
		for word := range strings.FieldsSeq(string(list)) {
			child, err := strconv.ParseUint(word, 10, 32)
			if err == nil {
				children = append(children, uint32(child))
			}
		}
	}
	return children
}

// withHeirs returns some processes, and those of their descendants that have started since the handle was opened and pass a test.
func (h *handle) withHeirs(processes []uint32, inherits func(processStat) bool) (all []uint32) {
	for next := slices.Clone(processes); len(next) > 0; next = next[1:] {
		if next[0] == 0 || slices.Contains(all, next[0]) {
			continue
		}
		all = append(all, next[0])
		for _, child := range childrenOf(next[0]) {
			if stat := statOf(child); stat.startTick >= h.openTick && inherits(stat) {
				next = append(next, child)
			}
		}
	}
	return all
}

func (h *handle) openingProcess() uint32 { return cmp.Or(h.process, h.writingOpener) }

// closer is the caller of a close.
type closer struct {
	process uint32
	// isDying says that a signal is ending it.
	isDying bool
	// isNotLast says that some process still has a writer's descriptor of the file.
	isNotLast bool
	// mappers can still write the file through a mapping, and unmapped were found to have none.
	mappers, unmapped []uint32
}

// closerOf looks at the caller only in a vault. The work lock must be free, since a munmap may be waiting for that, and hides its mappings meanwhile.
func (fs *filesystem) closerOf(h *handle, caller fuse.Caller) *closer {
	n := h.node
	if !fs.isDeposit(n) {
		return new(closer)
	}
	c := &closer{process: processOf(caller), isDying: isDyingBySignal(caller.Pid)}
	n.work.Lock()
	known := slices.Concat([]uint32{c.process, h.openingProcess(), h.progress.process}, h.progress.changers, h.progress.mappers.ids())
	n.work.Unlock()
	for _, process := range h.withHeirs(known, func(processStat) bool { return true }) {
		c.isNotLast = c.isNotLast || fs.hasWritingDescriptor(process, n)
		if h.reads() && fs.hasSharedMapping(process, n) {
			c.mappers = append(c.mappers, process)
		} else {
			c.unmapped = append(c.unmapped, process)
		}
	}
	return c
}

// watchHeirsOfMappings is for pages that have come, of which Linux does not say whose they are. Their writer may have its memory
// locked, so no mapping can be looked for. Any child may have inherited one, unless it runs another program. It needs the work lock.
func (fs *filesystem) watchHeirsOfMappings(h *handle) {
	p, newest, reader := &h.progress, newestProcess(), h.reader.Load()
	if newest != "" && newest == p.newestWatched && reader == p.readerWatched {
		return
	}
	p.newestWatched, p.readerWatched = newest, reader
	known := append(p.mappers.ids(), h.openingProcess())
	// One whose parent has exited, as a daemon's does, shows only by the pages that it faults in.
	if process := processOf(fuse.Caller{Pid: reader}); statOf(process).isMereFork {
		known = append(known, process)
	}
	for _, process := range h.withHeirs(known, func(stat processStat) bool { return stat.isMereFork }) {
		fs.watchMapper(h, process)
	}
}

// watchMapper needs the work lock.
func (fs *filesystem) watchMapper(h *handle, process uint32) {
	if slices.Contains(h.progress.mappers.ids(), process) {
		return
	}
	h.progress.mappers.add(process)
	if process != h.openingProcess() {
		go fs.dismissAfterExec(h, process)
	}
}

// dismissAfterExec is for a child that may only be on its way to another program, which ends the mapping that it has inherited.
// No call tells the mount of that, and once the child has died nothing shows it.
func (fs *filesystem) dismissAfterExec(h *handle, process uint32) {
	n := h.node
	for rest := time.Millisecond; !h.released.Load(); rest = min(2*rest, depositRest) {
		stat := statOf(process)
		if stat.hasEnded() {
			return
		}
		if !stat.isMereFork {
			if !fs.hasWritingDescriptor(process, n) && !fs.hasSharedMapping(process, n) {
				n.work.Lock()
				h.progress.dismissMappers([]uint32{process})
				n.work.Unlock()
			}
			return
		}
		time.Sleep(rest)
	}
}

// isHeldByAnybody also finds a child that has inherited a descriptor or a mapping.
func (fs *filesystem) isHeldByAnybody(n *node) bool {
	return anyProcess(func(process uint32) bool {
		return fs.hasSharedMapping(process, n) || fs.hasWritingDescriptor(process, n)
	})
}

func (fs *filesystem) hasWritingDescriptor(process uint32, n *node) bool {
	return slices.ContainsFunc(fs.descriptorsIn(process, n), func(descriptor uint64) bool {
		return hasMode(process, descriptor, 0o200) || hasMode(process, descriptor, 0o600)
	})
}

// hasSharedMapping reports whether a process has one that it can write, at once or after an mprotect.
func (fs *filesystem) hasSharedMapping(process uint32, n *node) bool {
	permissions := slices.DeleteFunc(fs.mappingsIn(process, n), func(p string) bool { return p[3] != 's' })
	isWritable := func(p string) bool { return p[1] == 'w' }
	return slices.ContainsFunc(permissions, isWritable) || len(permissions) > 0 && fs.mayMakeWritable(process, n)
}

// mayMakeWritable goes by the flag "sh", which only a shared mapping of a read-write descriptor has.
func (fs *filesystem) mayMakeWritable(process uint32, n *node) bool {
	details, _ := os.ReadFile(fmt.Sprintf("/proc/%d/smaps", process)) // the process may be gone
	isOfFile := false
	for line := range strings.Lines(string(details)) {
		fields := strings.Fields(line)
		if len(fields) == 0 || fields[0] != "VmFlags:" {
			isOfFile = isOfFile || fs.isMappingOf(fields, n)
			continue
		}
		if isOfFile && slices.Contains(fields, "sh") {
			return true
		}
		isOfFile = false
	}
	return false
}
