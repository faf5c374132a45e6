package s3model

import "strings"

// This file has every question that a step may find open. The model is deterministic once they are answered.

// doubt is one such question.
type doubt struct{ kind, subject string }

const (
	doubtTime     = "a time is yet to come"
	doubtOrder    = "a date is before one that no answer has shown"
	doubtScaffold = "a write under way has made a directory, or has yet to prune it"
	doubtPartial  = "a write under way has a partial file in a directory"
	doubtSweep    = "an empty implicit directory has not been swept"
)

// setting is all that a step depends on besides the state and the call.
type setting struct {
	now    Span
	busy   []string         // the paths of other calls that build, and may be under way or have died half done
	either func(doubt) bool // gives one answer to one question throughout a step
}

// before says whether the step comes before a time. Once it has come after, no later step comes before.
func (m *machine) before(t Span) bool {
	switch {
	case t.Max <= max(m.now.Min, m.past):
		return false
	case m.now.Max < t.Min:
		return true
	case m.either(doubt{doubtTime, t.String()}):
		return true
	}
	m.past = max(m.past, t.Min)
	return false
}

// earlier says whether a date that a call gives is before one that the service chose.
func (m *machine) earlier(date Time, t Span) bool {
	if date < t.Min || date >= t.Max {
		return date < t.Min
	}
	return m.either(doubt{doubtOrder, t.String()})
}

func (m *machine) busyIn(dir string) bool {
	for _, path := range m.busy {
		if strings.HasPrefix(path, dir) {
			return true
		}
	}
	return false
}

// hasDir says whether a directory is there.
func (m *machine) hasDir(dir string) bool {
	if m.lasting(dir) {
		return true
	}
	if _, ok := m.nodes[dir]; ok {
		if m.either(doubt{doubtSweep, dir}) {
			return true
		}
		m.removeTree(dir)
		return false
	}
	return m.busyIn(dir) && !m.underFile(dir) && m.either(doubt{doubtScaffold, dir})
}

// occupied says whether anything keeps a directory from being removed.
func (m *machine) occupied(dir string) bool {
	sweepable := false
	for path, n := range m.nodes {
		if path == dir || !strings.HasPrefix(path, dir) {
			continue
		}
		if !n.implicit {
			return true
		}
		sweepable = true
	}
	if sweepable && m.either(doubt{doubtSweep, dir + "*"}) {
		return true
	}
	return m.busyIn(dir) && m.either(doubt{doubtPartial, dir})
}

// everyWay calls try once for each way of answering the questions that it asks.
func everyWay(try func(either func(doubt) bool)) {
	todo := []map[doubt]bool{nil}
	for len(todo) > 0 {
		answers := todo[len(todo)-1]
		todo = todo[:len(todo)-1]
		try(func(d doubt) bool {
			if _, asked := answers[d]; !asked {
				todo = append(todo, with(answers, d, false))
				answers = with(answers, d, true)
			}
			return answers[d]
		})
	}
}
