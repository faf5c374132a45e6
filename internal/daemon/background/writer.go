// Package background makes the writes for which no client waits, so that they stay out of the way of the logs' syncs.
package background

import (
	"sync"

	"golang.org/x/sys/unix"

	"ledgerline/internal/core/variant"
)

const (
	pieceBytes   = 256 << 10
	writeAndWait = unix.SYNC_FILE_RANGE_WAIT_BEFORE | unix.SYNC_FILE_RANGE_WRITE | unix.SYNC_FILE_RANGE_WAIT_AFTER
)

// Writer is a variant.Writer.
type Writer struct {
	turn sync.Mutex
}

// Alone returns a Writer that shares its turns with no other.
func Alone() *Writer { return new(Writer) }

// WriteAt implements variant.Writer.
func (w *Writer) WriteAt(f variant.Writable, data []byte, offset int64) error {
	for len(data) > 0 {
		piece := data[:min(int64(len(data)), pieceBytes-offset%pieceBytes)]
		_, err := f.WriteAt(piece, offset)
		if err != nil {
			return err
		}
		err = w.InTurn(func() error { return unix.SyncFileRange(int(f.Fd()), offset, int64(len(piece)), writeAndWait) })
		if err != nil {
			return err
		}
		data = data[len(piece):]
		offset += int64(len(piece))
	}
	return nil
}

// InTurn implements variant.Writer.
func (w *Writer) InTurn(work func() error) error {
	w.turn.Lock()
	defer w.turn.Unlock()
	return work()
}

// Press implements variant.Writer. One that is alone never rests.
func (*Writer) Press(float64) {}
