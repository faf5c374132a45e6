package bolt

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// adviseHugePages spares most lookups a walk of the page tables. It is only a hint.
func adviseHugePages(mapped []byte) { _ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) }

// adviseUnneeded takes the pages of a mapped file out of the process's memory.
// They come back if they are touched again.
func adviseUnneeded(address uintptr, bytes int64) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, address, uintptr(bytes), unix.MADV_DONTNEED)
}

// adviseRandomReads keeps the kernel from reading more of a file than is asked
// for, which would push useful pages out of its cache. It is only a hint.
func adviseRandomReads(fd int) { _ = unix.Fadvise(fd, 0, 0, unix.FADV_RANDOM) }

// adviseNeeded sets the disk to work on a part of a file, unless the kernel has
// it. It is only a hint.
func adviseNeeded(fd int, offset int64, bytes int) {
	_ = unix.Fadvise(fd, offset, int64(bytes), unix.FADV_WILLNEED)
}

// readIfCached fills dst unless that means waiting for the disk. In that case it
// sets the disk to work, and returns false. It never blocks, so the scheduler need
// not know of it.
func readIfCached(fd int, dst []byte, offset int64) bool {
	vector := unix.Iovec{Base: &dst[0]}
	vector.SetLen(len(dst))
	n, _, errno := unix.RawSyscall6(unix.SYS_PREADV2, uintptr(fd), uintptr(unsafe.Pointer(&vector)), 1,
		uintptr(offset), uintptr(offset>>32), unix.RWF_NOWAIT)
	filled := errno == 0 && int(n) == len(dst)
	if !filled && errno != unix.EOPNOTSUPP {
		adviseNeeded(fd, offset, len(dst))
	}
	return filled
}
