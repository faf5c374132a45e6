package mount

import (
	"fmt"
	"os"
	"slices"
	"strconv"
)

// This file is about who has a file open. Linux does not tell the mount when a descriptor is inherited.

func descriptorPath(thread uint32, descriptor uint64) string {
	return fmt.Sprintf("/proc/%d/fd/%d", thread, descriptor)
}

// descriptorsIn returns a thread's descriptors of a file.
func (fs *filesystem) descriptorsIn(thread uint32, n *node) (descriptors []uint64) {
	entries, _ := os.ReadDir(fmt.Sprintf("/proc/%d/fd", thread)) // the thread may be hidden from the mount
	for _, entry := range entries {
		descriptor, err := strconv.ParseUint(entry.Name(), 10, 32)
		if err == nil && fs.inodeAt(descriptorPath(thread, descriptor)) == n.inode {
			descriptors = append(descriptors, descriptor)
		}
	}
	return descriptors
}

// positionsIn returns those of a thread's descriptors of a file.
func (fs *filesystem) positionsIn(thread uint32, n *node) (positions []int64) {
	for _, descriptor := range fs.descriptorsIn(thread, n) {
		positions = append(positions, systemCall{thread: thread}.positionOf(descriptor))
	}
	return positions
}

// hasWriteOnly reports whether any of them is write-only.
func (fs *filesystem) hasWriteOnly(thread uint32, n *node) bool {
	return slices.ContainsFunc(fs.descriptorsIn(thread, n), func(descriptor uint64) bool { return hasMode(thread, descriptor, 0o200) })
}

// isOnReadOnly reports whether the call's first argument is a read-only descriptor.
func (c systemCall) isOnReadOnly() bool { return hasMode(c.thread, c.args[0], 0o400) }

// hasMode goes by a descriptor's link, whose mode shows its access.
func hasMode(thread uint32, descriptor uint64, mode os.FileMode) bool {
	link, err := os.Lstat(descriptorPath(thread, descriptor))
	return err == nil && link.Mode()&0o600 == mode
}

// holdsWriter reports whether a reader's process has a descriptor of a write-only handle. /proc does not say of which handle one is,
// so the process must have opened that, or else the file must have no other. It needs mu.
func (fs *filesystem) holdsWriter(h, writer *handle) bool {
	hasOther := slices.ContainsFunc(h.node.handles, func(other *handle) bool { return other != writer && !other.reads() })
	return (writer.writingOpener == h.process || !hasOther) && fs.isBesideWriteOnly(h)
}

// forgetDescriptors is for a handle that is opened or released. It needs mu.
func (h *handle) forgetDescriptors() {
	if h.reads() {
		return
	}
	for _, other := range h.node.handles {
		other.besideWriteOnly = nil
	}
}

// isBesideWriteOnly is hasWriteOnly for a reader's process, which may have too many descriptors to go through at each read. It needs mu.
func (fs *filesystem) isBesideWriteOnly(h *handle) bool {
	if h.besideWriteOnly == nil {
		has := fs.hasWriteOnly(h.process, h.node)
		h.besideWriteOnly = &has
	}
	return *h.besideWriteOnly
}
