// Package background makes the writes for which no client waits, so that they stay out of the way of the logs' syncs.
package background

import (
	"math"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/variant"
)

const (
	pieceBytes   = 256 << 10
	writeAndWait = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
)

// Writer is a variant.Writer. It has one piece in flight at most.
type Writer struct {
	// pressure holds the bits of a float64.
	pressure atomic.Uint64

	// turn guards the rest.
	turn    sync.Mutex
	pace    pace
	endedAt time.Time
	rest    time.Duration
}

// Alone returns a Writer that knows of others only by the time that the device takes.
func Alone() *Writer { return new(Writer) }

// WriteAt implements variant.Writer.
func (w *Writer) WriteAt(f variant.Writable, data []byte, offset int64) error {
	for len(data) > 0 {
		piece := data[:min(int64(len(data)), pieceBytes-offset%pieceBytes)]
		_, err := f.WriteAt(piece, offset)
		if err != nil {
			return err
		}
		err = w.inTurn(len(piece) == pieceBytes, func() error { return writeOut(f, offset, len(piece)) })
		if err != nil {
			return err
		}
		data = data[len(piece):]
		offset += int64(len(piece))
	}
	return nil
}

// writeOut must not lose a failure, which Linux reports once, and so not again to the sync.
func writeOut(f variant.Writable, offset int64, bytes int) error {
	return os.NewSyscallError("sync_file_range", unix.SyncFileRange(int(f.Fd()), offset, int64(bytes), writeAndWait))
}

// InTurn implements variant.Writer.
func (w *Writer) InTurn(work func() error) error { return w.inTurn(false, work) }

func (w *Writer) inTurn(isWholePiece bool, work func() error) error {
	w.turn.Lock()
	defer w.turn.Unlock()
	ease := 1 - math.Float64frombits(w.pressure.Load())
	time.Sleep(time.Duration(float64(w.rest)*ease*ease) - time.Since(w.endedAt))
	began := time.Now()
	err := work()
	w.endedAt = time.Now()
	w.rest = w.pace.restAfter(w.endedAt.Sub(began), isWholePiece)
	return err
}

// Press implements variant.Writer.
func (w *Writer) Press(share float64) { w.pressure.Store(math.Float64bits(min(max(share, 0), 1))) }
