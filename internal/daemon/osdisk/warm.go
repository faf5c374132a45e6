package osdisk

import (
	"context"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A standby reads next to nothing, so its cache stays as Settle left it, or dwindles. Given a seat, it would fetch its
// store in single blocks, so many at once that every sync on the device waits behind them. See journal/cold-successors.md.

const (
	warmPieceBytes = 512 << 10
	// For so many neighbours, the device is left alone for as long as each piece took. Nine folders then have three pieces in flight.
	neighboursPerRest = 4
	// Memory is spare while one part in so many is free.
	freeParts = 32
	// A kernel that reclaims idle pages commonly lets them lie for two minutes. See journal/stores-stay-warm.md.
	warmEvery = 45 * time.Second
	// Nobody waits for a later pass, so those of a machine take about a tenth of a core together.
	leastLaterRest = time.Millisecond
)

// A Warming reads a folder's files into the page cache, a piece at a time. It passes over what it cannot read.
type Warming struct {
	// ShareBytes is the folder's part of the cache. More is read only while memory is spare.
	ShareBytes int64
	// Neighbours is the number of other folders that may be warmed from the same device.
	Neighbours int

	leastRest time.Duration
}

// Start works in the background. No file is in use once stop has returned.
func (w Warming) Start(folder Dir) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		passes := time.NewTicker(warmEvery)
		defer passes.Stop()
		w.keep(ctx, folder, memoryIsSpare, func() bool { return await(ctx, passes.C) })
	}()
	return func() {
		cancel()
		<-ended
	}
}

// keep reads the folder again whenever a pass is due. That fetches what the cache has lost, and keeps the rest from
// looking idle. Those passes have no share: where memory is short, the kernel knows better which pages are of use.
func (w Warming) keep(ctx context.Context, folder Dir, isSpare, awaitPass func() bool) {
	w.run(ctx, folder, isSpare)
	w.ShareBytes, w.leastRest = 0, leastLaterRest*time.Duration(1+w.Neighbours)
	for awaitPass() {
		w.run(ctx, folder, isSpare)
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
		for at := int64(0); err == nil && at < entry.Size && ctx.Err() == nil && isLinked(f); at += warmPieceBytes {
			if read >= w.ShareBytes && !isSpare() {
				end()
				break
			}
			began := time.Now()
			_, err = f.ReadAt(piece, at)
			read += min(warmPieceBytes, entry.Size-at)
			await(ctx, time.After(max(w.leastRest, time.Since(began)*time.Duration(w.Neighbours)/neighboursPerRest)))
		}
		return err
	})
}

// await reports whether the time came before the context ended.
func await(ctx context.Context, due <-chan time.Time) bool {
	select {
	case <-due:
		return true
	case <-ctx.Done():
		return false
	}
}

// isLinked is false once the store has deleted the file, whose blocks are freed only when it is closed.
func isLinked(f *os.File) bool {
	var stat unix.Stat_t
	return unix.Fstat(int(f.Fd()), &stat) == nil && stat.Nlink > 0
}

func memoryIsSpare() bool {
	var info unix.Sysinfo_t
	return unix.Sysinfo(&info) == nil && info.Freeram > info.Totalram/freeParts
}
