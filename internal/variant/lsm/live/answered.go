package live

import (
	"math"
	"slices"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// mostUnindexed is how many retry records a write may look through for those that it frees. They are so few that it may free them all.
const mostUnindexed = meta.FreeRetries

// retryIDs has the IDs of all of a session's retry records, ascending, or is nil.
type retryIDs []uint64

// follow takes the change of one record. It gives the list up once the records are few.
func (ids *retryIDs) follow(old, value []byte) {
	if old != nil {
		ids.remove(layout.ParseRetry(old).ID)
	}
	if value != nil {
		id := layout.ParseRetry(value).ID
		at, _ := slices.BinarySearch(*ids, id)
		*ids = slices.Insert(*ids, at, id)
	}
	if len(*ids) <= mostUnindexed/2 {
		*ids = nil
	}
}

func (ids *retryIDs) remove(id uint64) {
	// Freeing takes the lowest, which moves no other.
	if (*ids)[0] == id {
		*ids = (*ids)[1:]
		return
	}
	at, _ := slices.BinarySearch(*ids, id)
	*ids = slices.Delete(*ids, at, at+1)
}

// AppendAnswered appends the IDs of the retry records that a write frees (§6), in any order. It is for the writer alone.
func (t *Tables) AppendAnswered(ids []uint64, attempt Attempt) []uint64 {
	s := t.sessionOrBlank(attempt.Session)
	if len(s.retries) <= mostUnindexed {
		return s.retries.appendIDs(ids, attempt.Unanswered-1)
	}
	if s.retryIDs == nil {
		s.retryIDs = s.retries.appendIDs(nil, math.MaxUint64)
		slices.Sort(s.retryIDs)
	}
	below, _ := slices.BinarySearch(s.retryIDs[:meta.FreeRetries], attempt.Unanswered)
	return append(ids, s.retryIDs[:below]...)
}

func (s slots) appendIDs(ids []uint64, highest uint64) []uint64 {
	for i := range s {
		if s[i].head <= highest {
			ids = append(ids, s[i].head)
		}
	}
	return ids
}
