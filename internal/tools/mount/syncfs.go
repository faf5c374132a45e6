package mount

import (
	"cmp"
	"syscall"

	"ledgerline/meta"
)

// syncAll saves every open file, for syncfs and sync. Only a blockServer hears of those.
func (fs *filesystem) syncAll() (err error) {
	for _, h := range fs.handles.all() {
		if h.writes() {
			err = cmp.Or(err, fs.syncOpen(h))
		}
	}
	fs.finishReleases() // they save what was mapped
	return err
}

// syncOpen does not seal a file, since it was not its writer who asked.
func (fs *filesystem) syncOpen(h *handle) error {
	n := h.node
	if h.access&meta.Read != 0 {
		fs.collectMappedWrites(n) // the kernel does not wait for them
	}
	defer fs.updateKernel(n)
	n.work.Lock()
	defer n.work.Unlock()
	switch {
	case h.failure != nil:
		return h.failure
	case fs.saveWouldSeal(n):
		return syscall.EBUSY
	}
	return fs.commit(n, nil)
}
