package audit

import (
	"context"
	"fmt"
	"time"

	"ledgerline/internal/tools/audit/page"
	"ledgerline/meta"
)

// Finding is something wrong with a file of the log.
type Finding struct {
	Path    string `json:"path"`
	Problem string `json:"problem"`
}

// Summary describes a chain that has been checked.
type Summary struct {
	Chain    string `json:"chain"`
	Segments uint64 `json:"segments"`
	Events   uint64 `json:"events"`
	// Head stands for all of a cell's events so far. Kept elsewhere, it later shows that they are unchanged.
	Head string `json:"head,omitempty"`
	// Gaps are those that the log itself records, which are no findings.
	Gaps []string `json:"gaps,omitempty"`
}

// verifier checks one view.
type verifier struct {
	*view
	Summary
	report func(Finding)
	// former is the segment before, or nil if that could not be read.
	former *link
	// sums has, for each segment that was read, the sum of its keys and their count.
	sums map[uint64][2]uint64
	// unseen are the heads that are looked for.
	unseen map[string]bool
}

// Verify reads the whole log, and reports each segment that is missing, out of place, altered or unlocked, and each part
// of the index that is wrong. Each of the heads, which an earlier run gave, must be of a page of the log.
func (l *Log) Verify(ctx context.Context, heads []string, report func(Finding)) (summaries []Summary, err error) {
	_, err = States(ctx, l.Client)
	if err != nil {
		return nil, err
	}
	unseen := map[string]bool{}
	for _, head := range heads {
		unseen[head] = true
	}
	for _, name := range append(l.Client.Cells(), inventories) {
		v := &verifier{Summary: Summary{Chain: name}, report: report, former: &link{header: header{Next: 1}}, sums: map[uint64][2]uint64{}, unseen: unseen}
		err = v.check(ctx, l)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		summaries = append(summaries, v.Summary)
	}
	for _, head := range heads {
		if unseen[head] {
			report(Finding{vaultPath, "no page has the head " + head + ", so the log is not the one that gave it"})
		}
	}
	return summaries, nil
}

func (v *verifier) check(ctx context.Context, l *Log) (err error) {
	v.view, err = l.view(ctx, v.Chain)
	if c := l.chain(l.Client.Bulk(), v.Chain); c.segments.isDamage(ctx, err) {
		v.report(Finding{c.segments.path, "its end cannot be matched with the cell's log: " + err.Error()})
		v.view = &view{chain: c}
		v.archived.Number, _, err = c.lastNumber(ctx)
		v.end = v.archived
	}
	if err != nil {
		return err
	}
	defer v.close()
	files := map[uint64]fileSummary{}
	err = v.segments.each(ctx, func(e *meta.Entry) error {
		if numberOf(e.Name) == 0 {
			v.report(Finding{v.segments.path + "/" + e.Name, "it is no segment"})
		}
		// A vault locks a file a moment after it has been named.
		isNew := time.Since(time.Unix(0, e.Attr.Ctime)).Abs() < time.Minute
		files[numberOf(e.Name)] = fileSummary{digest(e.Attr.Digest), isNew || e.Attr.RetainMode == meta.Compliance}
		return nil
	})
	if err != nil {
		return err
	}
	for one := range v.each(ctx, numbersThrough(1, v.end.Number)) {
		err = v.checkSegment(ctx, one, files)
		if err != nil {
			return err
		}
	}
	v.Segments, v.Head = v.archived.Number, hexOf(meta.Digest(v.end.Head))
	return v.checkIndex(ctx)
}

type fileSummary struct {
	digest   digest
	isLocked bool
}

func (v *verifier) checkSegment(ctx context.Context, one loaded, files map[uint64]fileSummary) error {
	file, exists := files[one.number]
	isArchived := one.number <= v.archived.Number
	problem := func(format string, args ...any) {
		v.report(Finding{v.pathOf(one.number), fmt.Sprintf(format, args...)})
	}
	former := v.former
	v.former = nil
	var keys []key
	if one.err == nil {
		keys, one.err = keysOf(one.segment, v.cell)
	}
	switch {
	case isArchived && !exists:
		problem("it has been removed")
		return nil
	case v.segments.isDamage(ctx, one.err):
		problem("%v", one.err)
		return nil
	case one.err != nil:
		return one.err
	case isArchived && !file.isLocked:
		problem("it is not under a compliance retention")
	}
	if isArchived && former != nil && one.Previous != former.file {
		problem("the segment before it has been altered or replaced")
	}
	if one.Break == missing {
		problem("segments before it have been removed, or were never made: the cell had deleted the pages before its page %d", one.First)
	}
	if v.name != inventories && !v.isChained(one.segment, former) {
		problem("it has been altered: its pages do not follow from the one before them")
	}
	v.former = &link{one.header, file.digest}
	v.count(one.segment, keys)
	return nil
}

func (v *verifier) isChained(s *segment, former *link) bool {
	head := s.Head
	if len(s.pages) > 0 {
		head = digest(s.pages[0].FormerHead())
	}
	isWhole := former == nil || s.Break == forked || s.Break == missing || s.First == former.Next && head == former.Head
	for _, p := range s.pages {
		isWhole = isWhole && digest(p.FormerHead()) == head
		head = digest(p.Head())
		if len(v.unseen) > 0 {
			delete(v.unseen, hexOf(meta.Digest(head)))
		}
	}
	return isWhole && head == s.Head && s.Next-s.First == uint64(len(s.pages))
}

func (v *verifier) count(s *segment, keys []key) {
	gap := func(at int64, text string) {
		v.Gaps = append(v.Gaps, time.Unix(0, at).UTC().Format(time.RFC3339)+": "+text)
	}
	if s.Break != "" && s.Break != missing {
		gap(s.Noticed, breakTexts[s.Break])
	}
	_ = s.eachEvent(func(_ page.Page, e *page.Event) { // keysOf has read them
		v.Events++
		if e.Op == meta.OpSetAudit && meta.AuditMode(e.Detail) == meta.AuditOff {
			gap(e.Time, e.Caller+" stopped the log")
		}
	})
	var sum uint64
	for _, k := range keys {
		sum += uint64(k)
	}
	v.sums[s.Number] = [2]uint64{sum, uint64(len(keys))}
}

func (v *verifier) checkIndex(ctx context.Context) error {
	used, _, err := v.runs(ctx)
	for i := 0; err == nil && i < len(used); i++ {
		var isRight bool
		isRight, err = v.isRight(ctx, used[i])
		if v.index.isDamage(ctx, err) || err == nil && !isRight {
			v.report(Finding{v.index.path + "/" + used[i].name(), "it is damaged, or not the index of its segments; remove it, and the archiver makes it again"})
			err = nil
		}
	}
	return err
}

// isRight compares a run with the archived segments that could be read.
func (v *verifier) isRight(ctx context.Context, r *run) (bool, error) {
	t, closer, err := v.open(ctx, r)
	if err != nil {
		return false, err
	}
	defer closer.Close()
	sums := map[uint64][2]uint64{}
	var previous uint64
	entries, err := t.readFrom(r.first)
	for ; err == nil && !entries.isOver; err = entries.advance() {
		if entries.entry < previous {
			return false, nil
		}
		previous = entries.entry
		number := r.first + entries.entry&offsetMask
		sums[number] = [2]uint64{sums[number][0] + entries.entry&^offsetMask, sums[number][1] + 1}
	}
	for number := r.first; err == nil && number < min(r.end(), v.archived.Number+1); number++ {
		if wanted, wasRead := v.sums[number]; wasRead && sums[number] != wanted {
			return false, nil
		}
	}
	return true, err
}
