package store

import (
	"bytes"
	"cmp"
	"slices"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/text"
)

// maxGroupBytes of the journals are replayed at a time, or less if memory is short.
const maxGroupBytes = 32 << 20

// position is a place in the sequence of all journals.
type position struct {
	journal fileNumber
	offset  int64
}

func (p position) isBefore(other position) bool {
	return p.journal < other.journal || p.journal == other.journal && p.offset < other.offset
}

// group is the changes of frames that follow each other. They are merged, so that each delta is built once for all of them.
type group struct {
	runs []record.Batch // sorted, each of one table, oldest first
	end  position
}

func newGroup(frames []text.Fields, end position) group {
	decoded := make([][]record.Batch, len(frames))
	inParallel(len(frames), func(i int) { decoded[i] = sortedRuns(changesIn(frames[i])) })
	return group{slices.Concat(decoded...), end}
}

// replay makes the deltas again from the listed journals. It reads the next group while it works on one.
func (s *Store) replay(journals []extent) (err error) {
	groups := make(chan group)
	var readErr error
	go func() {
		defer close(groups)
		for _, e := range journals {
			if readErr == nil {
				readErr = readGroups(s.disk, e, min(maxGroupBytes, s.maxDeltaBytes/8), groups)
			}
		}
	}()
	for g := range groups {
		if err == nil {
			err = s.replayGroup(g)
		}
	}
	return cmp.Or(readErr, err)
}

// replayGroup leaves out the pages that were written with all of the group's changes in them. Any other may go back to an older
// value for a while. That does no harm, since it is given every later group too, and the journals stay until a lap has passed.
func (s *Store) replayGroup(g group) error {
	type task struct {
		runs    []record.Batch
		bytes   int
		bloated []string
	}
	tasks := make([]task, len(s.tables))
	for _, run := range g.runs {
		t := &tasks[firstKey(run)[0]]
		t.runs = append(t.runs, run)
		t.bytes += len(run)
	}
	slices.SortFunc(tasks, func(a, b task) int { return cmp.Compare(b.bytes, a.bytes) })
	hasAll := func(a address) bool {
		return a != address{} && !s.log.uses[a.segment].contents.includes.isBefore(g.end)
	}
	inParallel(len(tasks), func(i int) {
		tasks[i].bloated = s.hold(&deltaBuilder{mixer: s.mixer}, record.Merge(tasks[i].runs...), hasAll)
	})
	var bloated []string
	for _, t := range tasks {
		bloated = append(bloated, t.bloated...)
	}
	return s.rewriteAt(bloated)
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
