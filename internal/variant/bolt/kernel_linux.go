package bolt

import "golang.org/x/sys/unix"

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

// readIfCached fills dst unless that means waiting for the disk. In that case it
// sets the disk to work, and returns false.
func readIfCached(fd int, dst []byte, offset int64) bool {
	n, err := unix.Preadv2(fd, [][]byte{dst}, offset, unix.RWF_NOWAIT)
	if n != len(dst) && err != unix.EOPNOTSUPP {
		_ = unix.Fadvise(fd, offset, int64(len(dst)), unix.FADV_WILLNEED) // only a hint
	}
	return n == len(dst)
}
