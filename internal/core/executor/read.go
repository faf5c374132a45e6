package executor

import (
	"bytes"
	"slices"
	"sync"

	"ledgerline/internal/core/checkpoint"
	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// A batch's reads get another goroutine for every readsPerThread.
	readsPerThread = 40
	readThreads    = 6
)

var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// startReading passes on the rounds that have been applied. It first answers any
// reads that they hold, which they do only for the upgrade from 95de1ea.
func (s *seat) startReading() {
	for len(s.toRead.waiting) > 0 && !s.toRead.busy {
		batch := s.toRead.take(batchRounds)
		if !slices.ContainsFunc(batch, func(step *step) bool { return len(step.readBundles()) > 0 }) {
			s.passRead(batch)
			continue
		}
		s.readers[0].Do(func() error { return checkpoint.Blame(answerReads(batch)) }, func() { s.passRead(batch) })
	}
}

func (s *seat) passRead(batch []*step) {
	s.toRead.busy = false
	for _, step := range batch {
		s.keepView(step)
		s.discard(step)
		s.unjournaledBytes += step.resultBytes()
	}
	s.toJournal.waiting = append(s.toJournal.waiting, batch...)
}

func answerReads(batch []*step) error {
	var tasks []func() error
	reads := 0
	for _, s := range batch {
		for _, b := range s.readBundles() {
			reads += b.end - b.first
			tasks = append(tasks, func() (err error) {
				b.replies, err = read(s.view, s.callsOf(b), b.plan)
				return err
			})
		}
	}
	return inParallel(tasks, min(1+reads/readsPerThread, readThreads))
}

// read returns the replies to one bundle, each led by its length.
func read(view variant.View, calls []meta.Call, plan variant.Plan) (replies []byte, err error) {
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
			packed, err = view.Read(&calls[i], plan, i, packed)
		}
		if err != nil {
			return nil, err
		}
		size := len(packed) - start - 3
		packed[start] = byte(size) | 0x80
		packed[start+1] = byte(size>>7) | 0x80
		packed[start+2] = byte(size >> 14)
	}
	*buffer = packed
	return bytes.Clone(packed), nil
}
