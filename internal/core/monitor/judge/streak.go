package judge

// maxMissed is how many questions in a row an executor may leave unanswered,
// whatever its excuses. An honest one would have to lose its link, its process
// or its store at just the wrong moment that many times, and at no other.
const maxMissed = 60

// streak counts the audits, or the probes, that an executor has passed since it
// last answered one. Each is excused if the answer may have been lost, and a liar
// can always make it seem so.
//
// One question is watched at a time, and the next only once that one has been
// passed. So a single accident counts once, however many answers it costs.
type streak struct {
	// watched is the checkpoint or round of that question, or 0.
	watched uint64
	missed  int
}

// ask notes a question at a checkpoint or round, for an executor that has reached another.
func (s *streak) ask(at, reached uint64) {
	if reached < s.watched {
		return
	}
	if s.watched != 0 {
		s.missed++
	}
	s.watched = at
}

func (s *streak) tooLong() bool { return s.missed >= maxMissed }
