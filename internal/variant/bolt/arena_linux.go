package bolt

import "golang.org/x/sys/unix"

// adviseHugePages spares most lookups a walk of the page tables. It is only a hint.
func adviseHugePages(mapped []byte) { _ = unix.Madvise(mapped, unix.MADV_HUGEPAGE) }
