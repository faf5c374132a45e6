package certify

import (
	"bytes"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

// maxSpans bounds the pieces of a coverage. One that is dropped is audited again by the next sweep.
const maxSpans = 64

// coverage is the part of a suspect's store that audits have borne out.
type coverage struct {
	// after is the last checkpoint whose audit is too old to count.
	after uint64
	// overtaken is set if the suspect has outvoted another since the coverage began.
	overtaken bool
	// spans are in key order, and do not touch.
	spans []span
}

// span has no end if that is empty.
type span struct{ start, end []byte }

func (s span) reaches(key []byte) bool { return len(s.end) == 0 || bytes.Compare(s.end, key) >= 0 }

func (c *coverage) add(added span) {
	all := append(c.spans, added)
	slices.SortFunc(all, func(a, b span) int { return bytes.Compare(a.start, b.start) })
	merged := all[:1]
	for _, s := range all[1:] {
		last := &merged[len(merged)-1]
		switch {
		case !last.reaches(s.start):
			merged = append(merged, s)
		case len(last.end) > 0 && s.reaches(last.end):
			last.end = s.end
		}
	}
	c.spans = merged[:min(len(merged), maxSpans)]
}

func (c *coverage) complete() bool {
	return len(c.spans) == 1 && len(c.spans[0].start) == 0 && len(c.spans[0].end) == 0
}

// of returns a suspect with this coverage. It is committed, since a sweep may take longer than any leader lasts.
func (c *coverage) of(suspect *wire.Suspect) *wire.Suspect {
	with := &wire.Suspect{Executor: suspect.Executor, Incarnation: suspect.Incarnation, Outvotes: suspect.Outvotes, Overtaken: c.overtaken}
	for _, s := range c.spans {
		with.Covered = append(with.Covered, &wire.Suspect_Span{Start: s.start, End: s.end})
	}
	return with
}

// inheritCoverage returns what earlier leaders have committed.
func inheritCoverage(suspects []*wire.Suspect) map[string]*coverage {
	all := map[string]*coverage{}
	for _, suspect := range suspects {
		covered := &coverage{overtaken: suspect.Overtaken}
		for _, s := range suspect.Covered {
			covered.add(span{s.Start, s.End})
		}
		all[suspect.Executor] = covered
	}
	return all
}

// noteOutvotes starts the witnesses' audits afresh, since a record may have rotted behind the sweep.
// A doubted witness's go on, or a liar that kept lying would never be decommissioned.
func (c *Certifier) noteOutvotes(entry *wire.Control) {
	if entry == nil {
		return
	}
	maps.DeleteFunc(c.covered, func(executor string, _ *coverage) bool { return !c.state.Suspected(executor) })
	for _, executor := range slices.Concat(entry.Cleared, entry.Eased) {
		c.covered[executor] = &coverage{after: c.state.LastCut()}
	}
	for _, e := range entry.Ejections {
		for _, witness := range e.Witnesses {
			covered := c.covered[witness.Executor]
			if !e.Rebuild && covered != nil && len(covered.spans) > 0 && c.state.Doubts(witness.Executor) {
				covered.overtaken = true
				continue
			}
			c.covered[witness.Executor] = &coverage{after: c.state.LastCut()}
		}
	}
}

// clearSuspects adds to an entry those whose every record has agreed with a verdict.
func (c *Certifier) clearSuspects(entry *wire.Control) {
	for _, suspect := range c.state.Suspects {
		if c.covered[suspect.Executor] == nil {
			c.covered[suspect.Executor] = new(coverage)
		}
		covered := c.covered[suspect.Executor]
		for _, a := range c.audits.open {
			if a.checkpoint <= covered.after || !a.poll.Has(suspect.Executor) {
				continue
			}
			verdict, _, found := a.poll.Verdict(c.awaited(a))
			if found && a.poll.Gave(suspect.Executor, verdict) {
				covered.add(span{a.Start, verdict.Evidence.Subject})
			}
		}
		switch {
		case !covered.complete():
			if progress := covered.of(suspect); !proto.Equal(progress, suspect) {
				entry.Audited = append(entry.Audited, progress)
			}
		case covered.overtaken:
			entry.Eased = append(entry.Eased, suspect.Executor)
		default:
			entry.Cleared = append(entry.Cleared, suspect.Executor)
		}
	}
}

// suspectAlarms names the doubted that still answer. As a standby, one is no less fit than any that awaits the sweep.
func (c *Certifier) suspectAlarms() (alarms []string) {
	for _, suspect := range c.state.Suspects {
		if c.state.Doubts(suspect.Executor) && c.state.Holds(suspect.Executor) {
			alarms = append(alarms, fmt.Sprintf("%s has outvoted others twice, so it gives way to another copy until it has been audited", suspect.Executor))
		}
	}
	return alarms
}
