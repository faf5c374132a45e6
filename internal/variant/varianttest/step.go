package varianttest

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/internal/core/variant"
	"ledgerline/meta"
)

// step is a round and the reads after it, with what the model made of them.
// It never changes once a host has it.
type step struct {
	round   variant.Round
	now     time.Duration
	reads   []meta.Call
	results variant.Results // with sorted changes
	answers [][]byte        // to the reads
}

func (s *step) String() string {
	return fmt.Sprintf("round %d (wall time %v, lease time %d)", s.round.Number, time.Duration(s.round.WallTime), s.round.LeaseTime)
}

func (s *step) checkResults(got *variant.Results) error {
	if len(got.Ends) != len(s.round.Writes) {
		return fmt.Errorf("%d replies to %d writes", len(got.Ends), len(s.round.Writes))
	}
	if !slices.Equal(got.Void, s.results.Void) {
		return fmt.Errorf("of the decisions %v, got void %v, want %v", s.round.Decisions, got.Void, s.results.Void)
	}
	for i := range s.round.Writes {
		if !bytes.Equal(got.Reply(i), s.results.Reply(i)) {
			return fmt.Errorf("write %d: %s\n%s\n%s", i, describeCall(&s.round.Writes[i]),
				describeReplies(got.Reply(i), s.results.Reply(i)), s.describe(i))
		}
	}
	changes := got.Changes.Sorted()
	if !bytes.Equal(changes, s.results.Changes) {
		return fmt.Errorf("changes differ:\n%s\n%s", describeBatches(changes, s.results.Changes), s.describe(len(s.round.Writes)))
	}
	return nil
}

// describe prints the round as far as a write. Of all but the last few, it leaves out those that failed.
func (s *step) describe(before int) string {
	const shown, shownFailures = 40, 5
	var lines []string
	for i := before - 1; i >= 0 && len(lines) < shown; i-- {
		code := meta.Code(s.results.Reply(i)[0])
		if code == meta.OK || before-i <= shownFailures {
			lines = append(lines, fmt.Sprintf("\n\t%d: %s => %v", i, describeCall(&s.round.Writes[i]), code))
		}
	}
	slices.Reverse(lines)
	decisions := s.round.Decisions[:min(shown, len(s.round.Decisions))]
	return fmt.Sprintf("the round had purge %t, decisions %v%s", s.round.Purge, decisions, strings.Join(lines, ""))
}

// earlierReplies is in the buffer before each read. It must stay, and must not
// count towards the size of a page.
var earlierReplies = bytes.Repeat([]byte{0xee}, 300)

// checkRead makes read i, of which call is a copy.
func (s *step) checkRead(view variant.View, call *meta.Call, plan variant.Plan, i int) error {
	buffer, err := view.Read(call, plan, i, slices.Clone(earlierReplies))
	got, appended := bytes.CutPrefix(buffer, earlierReplies)
	switch {
	case err != nil:
	case !appended:
		err = errors.New("the reply was not appended to dst")
	case !bytes.Equal(got, s.answers[i]):
		err = fmt.Errorf("%s\n%s", describeReplies(got, s.answers[i]), s.describe(len(s.round.Writes)))
	default:
		clear(buffer)
		return nil
	}
	return fmt.Errorf("read %s\n%w", describeCall(&s.reads[i]), err)
}
