package rules

import (
	"slices"

	"ledgerline/internal/variant/pagelog/recent"
	"ledgerline/internal/variant/pagelog/store"
	"ledgerline/internal/variant/pagelog/text"
)

// stageQuestions is how many questions go through the stages together.
const stageQuestions = 128

// question is a note that has yet to be given its value.
type question struct {
	notes *notes
	row   int
}

func (q question) note() *note { return &q.notes.records[q.row] }

func (q question) answer(value string, stored bool) {
	n := q.note()
	n.value = value
	n.stored = stored
	n.unknown = false
}

// inquiry is a plan's questions. Each is put to the history, then to the recent records, and then to the store.
type inquiry struct {
	// asked are those of the pass in hand.
	asked []question
	// parked need the disk, and each has one of lookups.
	parked  []question
	lookups []store.Lookup
	// learnt are the answers that the recent records should have, and sought is room for asking those.
	learnt, sought []recent.Record
}

func (r *reader) ask(key string, hash uint64) {
	text.PrefetchAt(r.history.bucket(hash))
	r.recent.Prefetch(hash)
	r.asked = append(r.asked, question{r.notes, len(r.notes.records)})
	r.notes.records = append(r.notes.records, note{hash: hash, key: key, unknown: true})
}

// answerFromMemory answers or parks what was asked.
func (r *reader) answerFromMemory() {
	for some := range slices.Chunk(r.asked, stageQuestions) {
		r.askStore(r.askRecent(r.askHistory(some)))
	}
	r.asked = emptied(r.asked)
}

// emptied leaves nothing in a slice that the collector would keep alive.
func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}

// askHistory returns the questions that are still open, as does askRecent.
func (r *reader) askHistory(questions []question) []question {
	for _, q := range questions {
		r.history.prefetchLatest(q.note().hash)
	}
	open := questions[:0]
	for _, q := range questions {
		n := q.note()
		c := r.history.find(n.key, n.hash, newest, 0)
		if c == nil {
			open = append(open, q)
			continue
		}
		q.answer(c.Value, false)
	}
	return open
}

func (r *reader) askRecent(questions []question) []question {
	for _, q := range questions {
		r.sought = append(r.sought, recent.Record{Hash: q.note().hash, Key: q.note().key})
	}
	r.recent.Find(r.sought, &r.Arena)
	open := questions[:0]
	for i, q := range questions {
		if r.sought[i].Old {
			r.learnt = append(r.learnt, r.sought[i])
		}
		if r.sought[i].Found {
			q.answer(r.sought[i].Value, true)
		} else {
			open = append(open, q)
		}
	}
	r.sought = emptied(r.sought)
	return open
}

func (r *reader) askStore(questions []question) {
	for _, q := range questions {
		r.lookups = append(r.lookups, store.Lookup{Key: q.note().key})
	}
	begun := r.lookups[len(r.parked):]
	r.disk.Begin(begun)
	for i, q := range questions {
		if !begun[i].NeedsDisk() {
			r.learn(q, begun[i].Value)
			continue
		}
		q.notes.waiting = true
		r.lookups[len(r.parked)] = begun[i]
		r.parked = append(r.parked, q)
	}
	r.lookups = slices.Delete(r.lookups, len(r.parked), len(r.lookups))
}

// answerFromDisk answers the parked questions, in one batch with the pages that rehearsals have missed.
func (r *reader) answerFromDisk() {
	r.disk.Finish(r.lookups)
	for i, q := range r.parked {
		r.learn(q, r.lookups[i].Value)
	}
	r.parked = emptied(r.parked)
	r.lookups = emptied(r.lookups)
}

// learn is for an answer from the store.
func (r *reader) learn(q question, value string) {
	q.answer(value, true)
	// An absent key is seldom asked for again, and a filter has usually answered it.
	if value != "" {
		r.learnt = append(r.learnt, recent.Record{Hash: q.note().hash, Key: q.note().key, Value: value})
	}
}

func (r *reader) shareAnswers(epoch recent.Epoch) {
	if r.disk.Err == nil {
		r.recent.Add(r.learnt, epoch)
	}
	r.learnt = emptied(r.learnt)
}
