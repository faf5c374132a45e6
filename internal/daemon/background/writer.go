// Package background makes the writes for which no client waits, so that they stay out of the way of the logs' syncs.
package background

import (
	"errors"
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

// Writer is a variant.Writer. It has one piece in flight, or a few if it is pressed and the device is slow to answer.
type Writer struct {
	// pressure holds the bits of a float64.
	pressure atomic.Uint64

	// doublings says how many pieces go to the device at once.
	doublings atomic.Int32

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
		piece := data[:min(int64(len(data)), pieceBytes<<w.doublings.Load()-offset%pieceBytes)]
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
// Where the system lacks the call or forbids it, nothing is paced, and the sync does all the work.
func writeOut(f variant.Writable, offset int64, bytes int) error {
	err := unix.SyncFileRange(int(f.Fd()), offset, int64(bytes), writeAndWait)
	if errors.Is(err, errors.ErrUnsupported) || err == unix.EPERM {
		return nil
	}
	return os.NewSyscallError("sync_file_range", err)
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
	w.doublings.Store(doublingsAfter(w.doublings.Load(), w.endedAt.Sub(began), 1-ease))
	return err
}

// Press implements variant.Writer.
func (w *Writer) Press(share float64) { w.pressure.Store(math.Float64bits(min(max(share, 0), 1))) }
