package wal

import "slices"

// Unread is the number of segments that ReadOlder has yet to visit.
func (l *Log) Unread() int { return l.unread }

// ReadOlder visits the records of the newest unread segment. If that is damaged it visits
// none, and the log then begins after it, as if Open had found the damage.
func (l *Log) ReadOlder(visit func(Location, []byte) error) error {
	if l.unread == 0 {
		return nil
	}
	s, size := l.segments[l.unread-1], l.segments[l.unread].previousSize
	var found []Location
	var records [][]byte
	_, err := s.scan(size, func(at Location, record []byte) error {
		found = append(found, at)
		records = append(records, record)
		return nil
	})
	if err != nil {
		return err
	}
	if s.size != size {
		l.spares = slices.Concat(l.spares, l.segments[:l.unread])
		l.segments, l.unread = l.segments[l.unread:], 0
		return nil
	}
	l.unread--
	for i, at := range found {
		if err := visit(at, records[i]); err != nil {
			return err
		}
	}
	return nil
}
