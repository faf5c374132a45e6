package executor

import (
	"bytes"
	"sync"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/wire"
	"ledgerline/internal/variant"
	"ledgerline/meta"
)

const (
	// A batch's reads get another goroutine for every readsPerThread.
	readsPerThread = 40
	readThreads    = 6
)

var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// startReading answers the reads of rounds that have been applied, while later ones are applied.
func (s *seat) startReading() {
	batch := s.toRead.take(batchRounds)
	if len(batch) == 0 {
		return
	}
	s.reading.Do(func() error { return checkpoint.Blame(answerReads(batch)) }, func() {
		s.toRead.busy = false
		for _, step := range batch {
			s.unplan(step)
			s.unjournaledBytes += step.resultBytes()
		}
		s.views -= len(batch)
		s.toJournal.waiting = append(s.toJournal.waiting, batch...)
	})
}

// answerReads also releases each round's view and plans.
func answerReads(batch []*step) error {
	var tasks []func() error
	reads := 0
	for _, s := range batch {
		for _, b := range s.readBundles() {
			reads += b.end - b.first
			tasks = append(tasks, func() error { return b.read(s.view, s.callsOf(b)) })
		}
	}
	err := inParallel(tasks, min(1+reads/readsPerThread, readThreads))
	for _, s := range batch {
		s.release()
	}
	return err
}

func (b *bundle) read(view variant.View, calls []meta.Call) (err error) {
	buffer := replyBuffers.Get().(*[]byte)
	defer replyBuffers.Put(buffer)
	packed := (*buffer)[:0]
	for i := range calls {
		// The length is not known yet, so it gets three bytes whatever it needs.
		start := len(packed)
		packed = append(packed, 0, 0, 0)
		if start >= wire.MaxReadReplyBytes && calls[i].Op.IsBulky() {
			packed = append(packed, byte(meta.Overloaded))
		} else {
			packed, err = view.Read(&calls[i], b.plan, i, packed)
		}
		if err != nil {
			return err
		}
		size := len(packed) - start - 3
		packed[start] = byte(size) | 0x80
		packed[start+1] = byte(size>>7) | 0x80
		packed[start+2] = byte(size >> 14)
	}
	*buffer = packed
	b.replies = bytes.Clone(packed)
	return nil
}
