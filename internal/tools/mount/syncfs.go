package mount

import (
	"golang.org/x/sync/errgroup"

	"ledgerline/meta"
)

// maxSyncs bounds the files that one syncAll saves at once. While the cell is down, each waits for the whole patience.
const maxSyncs = 64

// syncAll saves every open file, for syncfs and sync. Only a blockServer hears of those.
func (fs *filesystem) syncAll() error {
	var saves errgroup.Group
	saves.SetLimit(maxSyncs)
	for _, h := range fs.handles.all() {
		if h.writes() {
			saves.Go(func() error { return fs.syncOpen(h) })
		}
	}
	err := saves.Wait()
	fs.finishReleases() // they save what was mapped
	return err
}

func (fs *filesystem) syncOpen(h *handle) error {
	n := h.node
	if h.access&meta.Read != 0 {
		fs.collectMappedWrites(n) // the kernel does not wait for them
	}
	defer fs.updateKernel(n)
	return fs.save(h, nil)
}
