package background

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"ledgerline/internal/lab/nosyscall"
)

// noted is a file that remembers its longest write.
type noted struct {
	*os.File
	longest int
}

func (f *noted) WriteAt(data []byte, offset int64) (int, error) {
	f.longest = max(f.longest, len(data))
	return f.File.WriteAt(data, offset)
}

func TestAWriteArrivesWholeInPieces(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "f"))
	if err != nil {
		t.Fatal(err)
	}
	const offset = 1000
	want := make([]byte, offset+3*pieceBytes+7)
	_, _ = rand.NewChaCha8([32]byte{}).Read(want[offset:])
	f, w := &noted{File: file}, Alone()
	err = w.WriteAt(f, want[offset:], offset)
	got, readErr := os.ReadFile(file.Name())
	if errors.Join(err, readErr, file.Close()) != nil || !bytes.Equal(got, want) || f.longest != pieceBytes {
		t.Errorf("%d of %d bytes arrived, in pieces of up to %d: %v, %v", len(got), len(want), f.longest, err, readErr)
	}
	if w.WriteAt(f, want, 0) == nil || !errors.Is(w.InTurn(file.Sync), os.ErrClosed) {
		t.Error("a failure was lost")
	}
}

// TestNineBusyStoresKeepTheQueueShortAndTheDeviceBusy has a device that serves one piece at a time, in order.
func TestNineBusyStoresKeepTheQueueShortAndTheDeviceBusy(t *testing.T) {
	for _, service := range []time.Duration{50 * time.Microsecond, 150 * time.Microsecond, time.Millisecond, 4 * time.Millisecond} {
		var paces [9]pace
		var readyAt [9]time.Duration
		var freeAt, began, waited time.Duration
		const pieces = 20_000
		for piece := range 2 * pieces {
			if piece == pieces {
				began, waited = freeAt, 0
			}
			next := 0
			for i := range readyAt {
				if readyAt[i] < readyAt[next] {
					next = i
				}
			}
			freeAt = max(freeAt, readyAt[next]) + service
			took := freeAt - readyAt[next]
			waited += took
			readyAt[next] = freeAt + paces[next].restAfter(took, true)
		}
		busy := float64(pieces*service) / float64(freeAt-began)
		if mean := waited / pieces; mean > 4*service+2*slack || busy < 0.7 {
			t.Errorf("with %v for a piece, one took %v, and the device was busy for %.2f of the time", service, mean, busy)
		}
	}
}

func TestOnlyAPressedStoreOnASlowDeviceHasMorePiecesInFlight(t *testing.T) {
	for _, c := range []struct {
		took     time.Duration
		pressure float64
		want     int32
	}{{50 * time.Millisecond, 1, maxDoublings}, {50 * time.Millisecond, 0, 0}, {4 * time.Millisecond, 1, 0}} {
		doublings := int32(1)
		for range 10 {
			doublings = doublingsAfter(doublings, c.took, c.pressure)
		}
		if doublings != c.want {
			t.Errorf("with %v for a write and a pressure of %v, it has %d in flight", c.took, c.pressure, 1<<doublings)
		}
	}
}

func TestAWriteNeedsNoSyncFileRange(t *testing.T) {
	file, err := os.Create(filepath.Join(t.TempDir(), "f"))
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	for _, refusal := range []unix.Errno{unix.ENOSYS, unix.EPERM} {
		err = nosyscall.Run(unix.SYS_SYNC_FILE_RANGE, refusal, func() error { return Alone().WriteAt(file, make([]byte, 2*pieceBytes), 0) })
		if err != nil {
			t.Errorf("where the call gives %q, a write gives %v", refusal, err)
		}
	}
}
