package pebble

import (
	"sync/atomic"
	"unsafe"

	"ledgerline/meta"
)

// bookmarks pass resolutions from Prefetch to Apply and Read by the address of the
// call. That spares a search, and since the host keeps a round's calls side by side, it
// tells a Read what the next ones will need. A bookmark may be another call's, so it
// counts only if its path is the same. Their number is a power of two.
type bookmarks []atomic.Pointer[item]

// of returns the bookmark of the call that lies so many places after c.
func (b bookmarks) of(c *meta.Call, places uintptr) *atomic.Pointer[item] {
	return &b[(uintptr(unsafe.Pointer(c))/unsafe.Sizeof(*c)+places)&uintptr(len(b)-1)]
}

func (b bookmarks) touch(c *meta.Call, places uintptr) {
	if it := b.of(c, places).Load(); it != nil {
		it.touchUsual()
	}
}

// readAhead takes the calls after c one step further each.
func (t *tree) readAhead(c *meta.Call) {
	hint(t.bookmarks.of(c, 12))
	t.bookmarks.touch(c, 4)
	if it := t.bookmarks.of(c, 1).Load(); it != nil {
		r := decodeResolution(it.value())
		hint(t.revisions.slot(r.inode))
		t.touchHops(r.route)
	}
}
