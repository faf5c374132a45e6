package check

import (
	"testing"

	"ledgerline/meta"
)

func TestJudgingTheTrash(t *testing.T) {
	file := meta.Attr{Inode: 7, Locator: "here"}
	kept, altered := meta.Trashed{Attr: file}, meta.Trashed{Attr: meta.Attr{Inode: 7}}
	for name, c := range map[string]struct {
		removal   error
		records   []meta.Trashed
		leaseTime uint64
		isWrong   bool
	}{
		"kept":             {records: []meta.Trashed{kept}},
		"expired":          {leaseTime: meta.PeriodSpans},
		"unknown":          {removal: meta.OutcomeUnknown},
		"lost":             {leaseTime: meta.PeriodSpans - 1, isWrong: true},
		"twice":            {records: []meta.Trashed{kept, kept}, isWrong: true},
		"altered":          {records: []meta.Trashed{altered}, isWrong: true},
		"refused and kept": {removal: meta.Overloaded, records: []meta.Trashed{kept}, isWrong: true},
	} {
		d := discard{file: file, before: &meta.Gauges{Span: 1}, removal: answer{err: c.removal}}
		if problem := d.judge(&meta.Reply{Trash: c.records}, c.leaseTime); (problem != "") != c.isWrong {
			t.Errorf("%s: %q", name, problem)
		}
	}
}
