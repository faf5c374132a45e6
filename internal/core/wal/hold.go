package wal

// Another program may fill the disk. A log that must outlast that holds room in advance: its last file, and some
// spares, have all their blocks. It goes on in those very files, so no block is ever free for the other program to take.
//
// It holds one spare, and one more for every segmentsPerHeld that it has written. So a cell that does little takes little.
const segmentsPerHeld = 8

// syncsPerHold is how often it tries again for room that it could not get.
const syncsPerHold = 256

// hold ignores failures: the log can do without, and its writes find a disk that is broken.
func (l *Log) hold() {
	if !l.fs.HoldsRoom() || !l.allocate(l.last()) {
		return
	}
	lacking := int(min(1+l.last().number/segmentsPerHeld, maxSpares))
	var others []*segment
	for i, s := range l.spares {
		switch {
		case !l.mayHold(i):
		case s.held:
			lacking--
		default:
			others = append(others, s)
		}
	}
	for i := range lacking {
		if i == len(others) {
			s, err := l.newFile()
			if err != nil {
				return
			}
			s.empty = true
			l.spares, others = append(l.spares, s), append(others, s)
		}
		if !l.allocate(others[i]) {
			return
		}
	}
}

// mayHold reports whether the spare of an index is neither needed for its records, nor being removed.
func (l *Log) mayHold(i int) bool { return i >= l.Surplus() && (l.trimmed || l.spares[i].empty) }

// heldSpare returns the index of a spare that has its blocks, or -1.
func (l *Log) heldSpare() int {
	for i, s := range l.spares {
		if s.held && l.mayHold(i) {
			return i
		}
	}
	return -1
}

func (l *Log) allocate(s *segment) bool {
	s.held = s.held || s.file.Allocate(l.fs.SegmentBytes()) == nil
	return s.held
}

// outgrowsRoom reports whether a record belongs in the next segment, since it would end beyond the blocks that the last one holds.
func (l *Log) outgrowsRoom(parts [][]byte) bool {
	s := l.last()
	end := s.size + frameBytes
	for _, part := range parts {
		end += int64(len(part))
	}
	return s.held && s.size > headerBytes && end > l.fs.SegmentBytes()
}

// releaseTail gives back what the last instance held beyond its last file's end, or each restart would cost a whole segment.
func (l *Log) releaseTail() error {
	if !l.fs.HoldsRoom() || len(l.segments) == 0 {
		return nil
	}
	return l.last().file.Truncate(l.last().filled)
}
