package store

import (
	"bytes"
	"cmp"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/text"
)

// groupFrames are replayed at a time, for each goroutine.
const groupFrames = 4

// position is a place in the sequence of all journals, or in that of all segments.
type position struct {
	file   fileNumber
	offset int64
}

func (p position) isBefore(other position) bool {
	return p.file < other.file || p.file == other.file && p.offset < other.offset
}

// replayedFrame is a frame on its way into the deltas. It is used again, for the sake of its memory.
type replayedFrame struct {
	sealed  []byte
	end     position
	changes record.Batch
	// shares has for each goroutine the pieces of the pages that are its own.
	shares [maxWorkers][]piece
	err    error
}

// piece is some sorted changes that one page lacks.
type piece struct {
	at      slot
	changes record.Batch
}

// replay makes the deltas again from the listed journals. It writes no page: one would pass for newer than the frames that it lacks.
func (s *Store) replay(journals []extent) error {
	group := make([]replayedFrame, groupFrames*workers())
	builders := make([]deltaBuilder, workers())
	for i := range builders {
		builders[i].mixer = s.mixer
	}
	for _, e := range journals {
		err := s.replayJournal(e, group, builders)
		if err != nil {
			return err
		}
	}
	for i := range builders {
		s.account(&builders[i])
	}
	s.findBloated()
	return nil
}

func (s *Store) replayJournal(listed extent, group []replayedFrame, builders []deltaBuilder) error {
	name := listed.file.name(journalSuffix)
	file, err := s.disk.Open(name)
	if err != nil {
		return expected(name, err)
	}
	defer file.Close()
	frames := frameReader{file: file, name: name, at: position{listed.file, 0}}
	for frames.at.offset < listed.end {
		count := 0
		for ; count < len(group) && frames.at.offset < listed.end; count++ {
			f := &group[count]
			f.sealed, err = frames.next(f.sealed)
			if err != nil {
				return err
			}
			f.end = frames.at
		}
		inParallel(count, func(i int) { group[i].err = s.shareOut(&group[i], len(builders)) })
		for i := range count {
			err = cmp.Or(err, group[i].err)
		}
		if err != nil {
			return err
		}
		inParallel(len(builders), func(worker int) {
			for i := range count {
				builders[worker].mergeAll(group[i].shares[worker])
			}
		})
	}
	return nil
}

// shareOut decodes a frame, and cuts it into pieces for the pages that were written before it.
func (s *Store) shareOut(f *replayedFrame, workers int) error {
	contents, ok := verified(f.sealed)
	if !ok {
		return corrupt(f.end.file.name(journalSuffix), "has a wrong checksum")
	}
	changes, logEnd, err := decodeFrame(f.changes, text.Fields(text.Of(contents)))
	if err != nil {
		return corrupt(f.end.file.name(journalSuffix), "cannot be decompressed")
	}
	f.changes = changes
	for i := range workers {
		f.shares[i] = f.shares[i][:0]
	}
	for _, run := range sortedRuns(f.changes) {
		s.eachPage(run, func(at slot, _ string, l label, own record.Batch) {
			if !s.hasFrame(l.newest(), logEnd, f.end) {
				worker := s.mixer.Number(l.position()) % uint64(workers)
				f.shares[worker] = append(f.shares[worker], piece{at, own})
			}
		})
	}
	return nil
}

// hasFrame reports whether a page is known to be newer than a frame. If the frame names no place, the page may be so all
// the same. It then goes back to older values for a while, which does no harm, since the later frames have every change that it has.
func (s *Store) hasFrame(a part, logEnd, frameEnd position) bool {
	switch {
	case a == part{}:
		return false
	case logEnd != position{}:
		return !position{a.segment, int64(a.offset)}.isBefore(logEnd)
	}
	return !s.log.uses[a.segment].contents.includes.isBefore(frameEnd)
}

func (b *deltaBuilder) mergeAll(pieces []piece) {
	const ahead = 4
	for i, p := range pieces {
		text.PrefetchAt(pieces[min(i+3*ahead, len(pieces)-1)].at.cell())
		pieces[min(i+2*ahead, len(pieces)-1)].at.cell().Prefetch(deltaIndexBytes)
		text.Prefetch(string(pieces[min(i+ahead, len(pieces)-1)].at.delta()))
		b.merge(p.at.cell(), p.changes)
	}
}

func (s *Store) findBloated() {
	for i := range s.tables {
		s.tables[i].index.Load().each("", func(at slot) bool {
			upper, l := at.read()
			changes := at.delta()
			if changes != "" && isBloated(upper, l, changes) {
				s.bloated = append(s.bloated, string(text.Bytes(changes.at(0).Key)))
			}
			return true
		})
	}
}

// sortedRuns cuts changes into sorted batches, each of one table.
func sortedRuns(changes record.Batch) (runs []record.Batch) {
	var last []byte
	for rest := changes; len(rest) > 0; {
		change, after, _ := rest.Next()
		if last != nil && (change.Key[0] != last[0] || bytes.Compare(change.Key, last) <= 0) {
			runs = append(runs, changes[:len(changes)-len(rest)])
			changes = rest
		}
		last = change.Key
		rest = after
	}
	return append(runs, changes)
}
