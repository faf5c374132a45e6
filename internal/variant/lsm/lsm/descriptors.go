package lsm

import (
	"cmp"
	"sync"
	"sync/atomic"
	"syscall"

	"ledgerline/internal/core/variant"
)

// mostBrief bounds the files that one caller has open just for her reads.
const mostBrief = 16

// descriptors is the Source of all reads. It keeps only so many files open, and opens any other for each read.
type descriptors struct {
	reader variant.Reader
	// room is how many more may be kept.
	room atomic.Int64
}

// descriptorShare leaves half of the process's limit to the host's checkpoints, and an eighth to its links and to brief uses.
func descriptorShare() int64 {
	const most = 16384
	limit := syscall.Rlimit{Cur: most}
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // fails only on a bad argument
	return int64(min(limit.Cur, most)) * 3 / 8
}

// handle is a table's file, which may or may not be open.
type handle struct {
	owner *descriptors
	name  string
	kept  atomic.Pointer[variant.File]
	// mu guards changes of kept, and isClosed.
	mu       sync.Mutex
	isClosed bool
}

func (d *descriptors) attach(name string) (*handle, error) {
	h := &handle{owner: d, name: name}
	file, isBrief, err := h.open(false)
	if isBrief {
		err = file.Close()
	}
	return h, err
}

// open returns the file, which the caller must close if it is brief. A closed handle has none.
func (h *handle) open(pins bool) (file variant.File, isBrief bool, err error) {
	kept := h.kept.Load()
	if kept != nil {
		return *kept, false, nil
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	kept = h.kept.Load()
	if kept != nil {
		return *kept, false, nil
	}
	if h.isClosed {
		return nil, false, nil
	}
	opened, err := h.owner.reader.Open(h.name)
	if err != nil {
		return nil, false, MissingIsDamage(err)
	}
	room := h.owner.room.Add(-1)
	if room < 0 && !pins {
		h.owner.room.Add(1)
		return opened, true, nil
	}
	h.kept.Store(&opened)
	return opened, false, nil
}

// pin keeps the file open until Close, room or no room, so that it can be removed under its readers.
func (h *handle) pin() error {
	_, _, err := h.open(true)
	return err
}

// Close implements variant.File.
func (h *handle) Close() error {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.isClosed = true
	kept := h.kept.Swap(nil)
	if kept == nil {
		return nil
	}
	h.owner.room.Add(1)
	return (*kept).Close()
}

// Read implements Source, and leaves the reads' files of no use.
func (d *descriptors) Read(batch []variant.Read) (err error) {
	for len(batch) > 0 && err == nil {
		brief := make([]variant.File, 0, mostBrief)
		ready := 0
		for ; ready < len(batch) && len(brief) < mostBrief && err == nil; ready++ {
			read := &batch[ready]
			var isBrief bool
			read.File, isBrief, err = read.File.(*handle).open(false)
			if isBrief {
				brief = append(brief, read.File)
			}
		}
		if err == nil {
			err = d.reader.Read(batch[:ready])
		}
		for _, file := range brief {
			err = cmp.Or(err, file.Close())
		}
		batch = batch[ready:]
	}
	return err
}
