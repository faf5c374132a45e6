package osdisk

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A standby reads next to nothing, so its cache stays as Settle left it. Given a seat, it would fetch its store
// in single blocks, so many at once that every sync on the device waits behind them. See journal/cold-successors.md.

const (
	warmPieceBytes = 512 << 10
	// For so many neighbours, the device is left alone for as long as each piece took. Nine folders then have three pieces in flight.
	neighboursPerRest = 4
	// Memory is spare while one part in so many is free.
	freeParts = 8
)

// A Warming reads a folder's files into the page cache, a piece at a time. It passes over what it cannot read.
type Warming struct {
	// ShareBytes is the folder's part of the cache. More is read only while memory is spare.
	ShareBytes int64
	// Neighbours is the number of other folders that may be warmed from the same device.
	Neighbours int
}

// Start works in the background. No file is in use once stop has returned.
func (w Warming) Start(folder Dir) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		w.run(ctx, folder, memoryIsSpare)
	}()
	return func() {
		cancel()
		<-ended
	}
}

func (w Warming) run(ctx context.Context, folder Dir, isSpare func() bool) {
	ctx, end := context.WithCancel(ctx)
	defer end()
	piece := make([]byte, warmPieceBytes)
	var read int64
	_ = folder.Walk(ctx, func(entry *Entry) error {
		if !entry.IsRegular() {
			return nil
		}
		f, err := entry.Open(os.O_RDONLY)
		if err != nil {
			return err
		}
		defer f.Close()
		// The kernel would read megabytes ahead, and into large pages, all of which a store's small write makes dirty.
		err = unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_RANDOM)
		for at := int64(0); err == nil && at < entry.Size && ctx.Err() == nil; at += warmPieceBytes {
			if read >= w.ShareBytes && !isSpare() {
				end()
				break
			}
			began := time.Now()
			_, err = f.ReadAt(piece, at)
			read += min(warmPieceBytes, entry.Size-at)
			w.rest(ctx, time.Since(began))
		}
		return err
	})
}

func (w Warming) rest(ctx context.Context, took time.Duration) {
	select {
	case <-time.After(took * time.Duration(w.Neighbours) / neighboursPerRest):
	case <-ctx.Done():
	}
}

func memoryIsSpare() bool {
	var info unix.Sysinfo_t
	return unix.Sysinfo(&info) == nil && info.Freeram > info.Totalram/freeParts
}
