package osdisk

import (
	"math"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Fiemap is the ioctl that lists a file's extents, FS_IOC_FIEMAP.
const Fiemap = 0xc020660b

const (
	extentDelayed   = 0x4
	extentUnwritten = 0x800
)

// extentMap is the kernel's struct fiemap, with room for some extents.
type extentMap struct {
	start, length           uint64
	flags, mapped, count, _ uint32
	extents                 [256]struct {
		logical, physical, length uint64
		_                         [2]uint64
		flags                     uint32
		_                         [3]uint32
	}
}

// unwritten returns the start and end of the parts of a synced file that were given blocks
// but never reached them. A file system that cannot tell has none.
func unwritten(f *os.File) (parts [][2]int64) {
	m := new(extentMap)
	for {
		m.length = math.MaxInt64 - m.start
		m.count = uint32(len(m.extents))
		_, _, errno := unix.Syscall(unix.SYS_IOCTL, f.Fd(), Fiemap, uintptr(unsafe.Pointer(m)))
		if errno != 0 {
			return parts
		}
		for _, e := range m.extents[:m.mapped] {
			m.start = e.logical + e.length
			if e.flags&(extentDelayed|extentUnwritten) != 0 {
				parts = append(parts, [2]int64{int64(e.logical), int64(m.start)})
			}
		}
		if m.mapped < m.count {
			return parts
		}
	}
}
