package model

import "ledgerline/meta"

// This file has the list of the directories that have changed their parents (§7 and §8).

func (s *state) move(sequence uint64) (directory uint64, found bool) {
	return read(s, key(moveTable, sequence), func(d decoder) uint64 { return d.uint() })
}

func (s *state) moveCount() uint64 {
	count, _ := s.move(0)
	return count
}

func (s *state) recordMove(directory uint64) {
	count := s.moveCount() + 1
	s.put(key(moveTable, 0), encoder{}.uint(count))
	s.put(key(moveTable, count), encoder{}.uint(directory))
	if count > meta.KeptMoves {
		s.delete(key(moveTable, count-meta.KeptMoves))
	}
}

func (r *request) moves() meta.Code {
	if r.flag(meta.Arrivals) {
		return r.arrivals()
	}
	count := r.moveCount()
	var directories []uint64
	for last := r.Cursor; last < count && len(directories) < r.limit(); last++ {
		directory, found := r.move(last + 1)
		if !found {
			break
		}
		directories = append(directories, directory)
	}
	r.reply = r.section(movesTag).uint(r.globals().leap).uint(count).count(len(directories))
	for _, directory := range directories {
		r.reply = r.reply.uint(directory)
	}
	return meta.OK
}
