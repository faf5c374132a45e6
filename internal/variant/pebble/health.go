package pebble

import (
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"ledgerline/internal/variant"
)

// failureGrace is how long a failed store may stay open.
const failureGrace = 20 * time.Second

// health keeps the first failure of background work. Pebble retries a failed
// flush or compaction forever, and writers that wait for it would hang. So the
// store's next call reports the failure, and if the store is still not closed
// after failureGrace, the process crashes.
type health struct {
	once   sync.Once
	cause  error // set before failed is closed
	failed chan struct{}
	closed chan struct{}
}

func newHealth() *health {
	return &health{failed: make(chan struct{}), closed: make(chan struct{})}
}

func (h *health) fail(err error) {
	h.once.Do(func() {
		h.cause = classify(err)
		close(h.failed)
		go func() {
			select {
			case <-h.closed:
			case <-time.After(failureGrace):
				panic(h.cause)
			}
		}()
	})
}

func (h *health) err() error {
	select {
	case <-h.failed:
		return h.cause
	default:
		return nil
	}
}

func (h *health) close() { close(h.closed) }

func (h *health) listener() *pebble.EventListener {
	return &pebble.EventListener{
		BackgroundError: h.fail,
		DataCorruption:  func(info pebble.DataCorruptionInfo) { h.fail(info.Details) },
	}
}

// classify marks an engine's error as corruption, unless it is a foreign format or the
// operating system refusing something: a resync would not cure a full disk or a held lock.
func classify(err error) error {
	if err == nil || errors.Is(err, variant.ErrCorrupt) || errors.Is(err, variant.ErrForeignFormat) {
		return err
	}
	if errno, ok := errors.AsType[syscall.Errno](err); ok && errno != syscall.ENOENT && errno != syscall.EIO {
		return err
	}
	return fmt.Errorf("%w: %w", variant.ErrCorrupt, err)
}

// quietLogger drops Pebble's commentary. Failures arrive through health.
type quietLogger struct{}

func (quietLogger) Infof(string, ...any)              {}
func (quietLogger) Errorf(string, ...any)             {}
func (quietLogger) Fatalf(format string, args ...any) { panic(fmt.Sprintf(format, args...)) }

// A fault is a failure of the engine, or a record that cannot be right. It is
// thrown as a panic, so that the logic of each operation deals in the codes of
// the specification alone, and caught where a call enters the machine.
type fault struct{ err error }

func throw(err error) {
	if err != nil {
		panic(fault{classify(err)})
	}
}

// catch, when deferred, turns a fault into *err.
func catch(err *error) {
	switch p := recover().(type) {
	case nil:
	case fault:
		*err = p.err
	default:
		panic(p)
	}
}
