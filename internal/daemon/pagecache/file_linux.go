package pagecache

import "golang.org/x/sys/unix"

// forbidReadAhead keeps a miss from fetching its neighbours. It is only advice, so an error changes nothing.
func (f *file) forbidReadAhead() { _ = unix.Fadvise(f.descriptor, 0, 0, unix.FADV_RANDOM) }

// readOrStart copies as much as the cache holds, and has the kernel start on the rest.
// An error is left for the read that waits to meet again.
func (f *file) readOrStart(into []byte, offset int64) (filled int) {
	filled, err := unix.Preadv2(f.descriptor, [][]byte{into}, offset, unix.RWF_NOWAIT)
	if err != nil {
		filled = 0
	}
	if filled < len(into) {
		_ = unix.Fadvise(f.descriptor, offset+int64(filled), int64(len(into)-filled), unix.FADV_WILLNEED)
	}
	return filled
}
