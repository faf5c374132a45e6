package client

// line is a queue of calls in which the urgent ones go first. It holds their tags, some of calls that have since ended.
type line struct{ urgent, others tags }

// tags is a queue that reuses its memory.
type tags struct {
	all  []uint64
	gone int
}

func (t *tags) len() int { return len(t.all) - t.gone }

func (t *tags) pop() {
	t.gone++
	if t.gone >= t.len() {
		t.all = t.all[:copy(t.all, t.all[t.gone:])]
		t.gone = 0
	}
}

// first returns the oldest call that has not ended, or nil. It forgets those before it.
func (t *tags) first(calls map[uint64]*call) *call {
	for ; t.len() > 0; t.pop() {
		if k := calls[t.all[t.gone]]; k != nil {
			return k
		}
	}
	return nil
}

func (l *line) of(k *call) *tags {
	if k.op.IsUrgent() {
		return &l.urgent
	}
	return &l.others
}

func (l *line) len() int { return l.urgent.len() + l.others.len() }

func (l *line) push(k *call) {
	t := l.of(k)
	t.all = append(t.all, k.tag)
}

// first returns the call whose turn it is, or nil.
func (l *line) first(calls map[uint64]*call) *call {
	if k := l.urgent.first(calls); k != nil {
		return k
	}
	return l.others.first(calls)
}

// pop takes the call that first has returned.
func (l *line) pop(k *call) { l.of(k).pop() }

// trim forgets the ended calls at the front.
func (l *line) trim(calls map[uint64]*call) {
	l.urgent.first(calls)
	l.others.first(calls)
}
