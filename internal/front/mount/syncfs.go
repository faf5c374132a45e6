package mount

import (
	"cmp"

	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

// maxSyncs bounds the files that one syncAll saves at once. While the cell is down, each waits for the whole patience.
const maxSyncs = 64

// syncAll saves every open file, for syncfs and sync. Only a mount of the type fuseblk hears of those.
func (fs *filesystem) syncAll() error {
	var saves errgroup.Group
	saves.SetLimit(maxSyncs)
	for _, h := range fs.handles.all() {
		if h.writes() {
			saves.Go(func() error { return fs.syncOpen(h) })
		}
	}
	fs.finishReleases() // they save what was mapped
	for _, h := range fs.unattendedHandles() {
		if h.released.Load() {
			saves.Go(func() error { return fs.saveUnreported(h) })
		}
	}
	err := saves.Wait()
	return cmp.Or(err, fs.losses.takeLatest())
}

func (fs *filesystem) syncOpen(h *handle) error {
	n := h.node
	if h.access&meta.Read != 0 {
		fs.collectMappedWrites(n) // the kernel does not wait for them
	}
	defer fs.updateKernel(n)
	fs.lockBetweenWrites(n)
	defer n.work.Unlock()
	return fs.commitFor(h, nil) // the caller need not be the writer, who is still to be told
}
