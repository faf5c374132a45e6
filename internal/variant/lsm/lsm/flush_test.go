package lsm

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"ledgerline/internal/core/variant"
)

// gatedWriter writes nothing until its gate is closed.
type gatedWriter struct {
	gate    chan struct{}
	pressed atomic.Pointer[float64]
}

func (w *gatedWriter) WriteAt(f variant.Writable, data []byte, offset int64) error {
	<-w.gate
	_, err := f.WriteAt(data, offset)
	return err
}

func (w *gatedWriter) InTurn(work func() error) error { return work() }

func (w *gatedWriter) Press(share float64) { w.pressed.Store(&share) }

func TestAStalledFlushDelaysNeitherApplyNorMergesInMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1)
		writer := &gatedWriter{gate: make(chan struct{})}
		r.tree.disk.writer = writer
		r.apply(map[string][]byte{keyOf(1, 0): r.node()})
		time.Sleep(2 * flushPeriod)
		for name := range 200 {
			r.apply(map[string][]byte{keyOf(1, name): r.node()})
			synctest.Wait()
		}
		r.compare()
		runs := r.tree.current.Load().inMemory
		if r.tree.Mark() != 0 || runs > 30 || *writer.pressed.Load() != 1 {
			t.Errorf("while stalled, the mark is %d, with %d runs in memory and a pressure of %v", r.tree.Mark(), runs, *writer.pressed.Load())
		}
		close(writer.gate)
		time.Sleep(2 * flushPeriod)
		synctest.Wait()
		if r.tree.Mark() != r.checkpoint || *writer.pressed.Load() != 0 {
			t.Errorf("afterwards the mark is %d of %d, and the pressure %v", r.tree.Mark(), r.checkpoint, *writer.pressed.Load())
		}
		r.compare()
	})
}

func TestCopiesFlushAtTheirOwnTimes(t *testing.T) {
	for second := range int64(60) {
		now := time.Unix(1e9+second, 0)
		for _, phase := range []float64{0, 0.25, 0.75} {
			wait := untilFlush(now, phase)
			then := now.Add(wait)
			offset := then.Sub(then.Truncate(flushPeriod))
			if wait < flushPeriod/2 || wait >= flushPeriod*3/2 || offset != time.Duration(phase*float64(flushPeriod)) {
				t.Errorf("phase %v waits %v, until %v into a period", phase, wait, offset)
			}
		}
	}
}
