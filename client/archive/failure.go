package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// maxReasonRunes keeps a record small, whatever paths an error names.
const maxReasonRunes = 1000

// KeepFailure notes that a run of a path could not begin or go on, so that no status takes the run before it for the last word.
// otherAddress is empty for the cluster's own. Verify and Watch call it themselves.
// It does its best, for uid 0 alone, and keeps nothing of a run that was stopped or of a mistyped path,
// which is one that leads nowhere and has never been verified.
func KeepFailure(ctx context.Context, s *client.Session, name, otherAddress string, failure error) {
	books := s.Bulk()
	c := books.Client()
	if failure == nil || errors.Is(failure, ErrNotKept) || ctx.Err() != nil || c.User().UID != 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, lastNoteTime)
	defer cancel()
	whole, err := WholePath(ctx, c, name)
	if err != nil {
		return
	}
	records, err := readRecords(ctx, books)
	if err != nil {
		return
	}
	about := subject{whole, otherAddress}
	hasRecord := func(r *record) bool { return r.subject() == about }
	if slices.ContainsFunc(records, func(r *record) bool { return r.hasAddress(otherAddress) }) {
		about.store = ""
	}
	if !client.IsOutage(failure) && !slices.ContainsFunc(records, hasRecord) {
		_, err := c.Stat(ctx, name)
		if errors.As(err, new(meta.Code)) && !client.IsOutage(err) {
			return
		}
	}
	makeRoom(ctx, books, records, about)
	failed := &Failure{time.Now().UTC(), fmt.Sprintf("%.*s", maxReasonRunes, failure.Error())}
	_, _ = changeRecord(ctx, books, about, func(r *record) { r.Failed = failed }) // the caller reports the run's own error
}
