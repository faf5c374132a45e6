package audit

import (
	"context"
	"fmt"
	"time"

	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// recorder turns the segments of one chain into the records of a search, in order.
type recorder struct {
	*search
	view *view
	// mode is the log's so far, and hasBegun says that it has had one.
	mode     meta.AuditMode
	hasBegun bool
	// pages has the segment of each page that gave a record, since one after a fork may repeat it.
	pages map[meta.Digest]uint64
	// latest is the time of the last event that was read.
	latest int64
}

func (r *recorder) gap(at int64, why string) *Record {
	if len(r.views) > 2 && r.view.name != inventories {
		why = r.view.name + ": " + why
	}
	return &Record{Time: time.Unix(0, at).UTC(), Op: OpGap, Path: r.Path, Detail: why}
}

func (r *recorder) recordsOf(ctx context.Context, one loaded) (records []*Record, err error) {
	if one.err == nil {
		records, one.err = r.read(one.segment)
	}
	if r.view.segments.isDamage(ctx, one.err) {
		r.hasBegun = true
		return []*Record{r.gap(r.latest, fmt.Sprintf("%s cannot be read: %v", r.view.pathOf(one.number), one.err))}, nil
	}
	return records, one.err
}

func (r *recorder) read(s *segment) (records []*Record, err error) {
	// A recovered cell may still hold older pages. What it lost lies between those and its first write after the leap.
	awaitsLeap := s.Break == recovered
	if s.Break != "" && !awaitsLeap {
		at := s.Noticed
		if len(s.pages) > 0 && s.Break != forked {
			at = s.pages[0].Time()
		}
		records = append(records, r.gap(at, breakTexts[s.Break]))
	}
	r.hasBegun = r.hasBegun || s.Break != ""
	var from page.Event
	isFromSelected := false
	err = s.eachEvent(func(p page.Page, e *page.Event) {
		if awaitsLeap && e.Number >= s.Leap {
			records, awaitsLeap = append(records, r.gap(e.Time, breakTexts[recovered])), false
		}
		globalize(e, r.view.cell)
		r.latest = e.Time
		isSelected := r.selects(e) || isOfLog(e) || e.Kind == meta.EventMovedTo && isFromSelected
		isFromSelected = isSelected && e.Kind == meta.EventMovedFrom
		switch {
		case e.Kind == meta.EventMovedFrom:
			from = *e
		case !isSelected || r.isRepeated(s, p):
		case isOfLog(e):
			records = append(records, r.recordsOfLog(e)...)
		case e.Kind == meta.EventMovedTo:
			records = append(records, recordOf(e, &from))
		default:
			records = append(records, recordOf(e, nil))
		}
	})
	if awaitsLeap {
		records = append(records, r.gap(s.Noticed, breakTexts[recovered]))
	}
	return records, err
}

func (r *recorder) isRepeated(s *segment, p page.Page) bool {
	if r.view.name == inventories {
		return false
	}
	head := p.Head()
	if r.pages[head] == 0 {
		r.pages[head] = s.Number
	}
	return r.pages[head] != s.Number
}

// recordsOfLog shows a change of what is recorded as a gap, in every history, and as an act in the root's.
func (r *recorder) recordsOfLog(e *page.Event) (records []*Record) {
	if r.inodes[meta.Root] {
		records = append(records, recordOf(e, nil))
	}
	if e.Op == meta.OpTrimAudit {
		return append(records, r.gap(e.Time, e.Caller+" had the cell delete events, whether or not they were archived"))
	}
	former, isFirst := r.mode, !r.hasBegun
	r.mode, r.hasBegun = meta.AuditMode(e.Detail), true
	if isFirst {
		beginning := r.gap(e.Time, "nothing is recorded before this, when "+e.Caller+" started the log")
		beginning.isBeginning, beginning.number = true, e.Number
		beginning.User = e.Caller
		records = append(records, beginning)
	}
	if r.mode == former && !isFirst || isFirst && r.mode == meta.AuditOpens {
		return records
	}
	return append(records, r.gap(e.Time, "from here "+e.Caller+" has "+ModeNames[r.mode]+" recorded"))
}
