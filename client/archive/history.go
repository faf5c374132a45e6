package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// surveyTime is far more than a sound cell needs, even a busy and distant one, since running out of it is an alarm.
const surveyTime = 15 * time.Second

// ErrRootLocked says that what is kept may be out of date, if the first cell's rules are older than meta.Rules7.
var ErrRootLocked = errors.New("verify cannot keep its findings while / has a hold or a retention, so only its own output tells of bad files")

// Fixity is what is known of the contents beneath one path that has been verified.
type Fixity struct {
	Path string `json:"path"`
	// Bad counts the files that were damaged, missing or unreadable when they were last read. Findings names the first of them.
	Bad      uint64    `json:"bad"`
	Findings []Finding `json:"findings,omitempty"`
	// Results are the finished runs, latest first.
	Results    []Result `json:"results"`
	Unfinished *Result  `json:"unfinished,omitempty"`
	// Due is when the next run of a schedule should begin.
	Due time.Time `json:"due,omitzero"`
}

func (r *record) due() time.Time {
	if r.EverySeconds == 0 || len(r.Results) == 0 {
		return time.Time{}
	}
	return r.Results[0].Began.Add(time.Duration(r.EverySeconds) * time.Second)
}

func (r *record) fixity() Fixity {
	f := Fixity{Path: string(r.Path), Results: append([]Result{}, r.Results...), Due: r.due()}
	if r.Unfinished != nil {
		f.Unfinished = &r.Unfinished.Result
	}
	return f
}

// History returns the results that are kept, by path. Each bad file counts once: for the nearest of those paths above it,
// or else for the root. Only uid 0 is shown any.
func History(ctx context.Context, c *client.Client) ([]Fixity, error) {
	return HistoryOf(ctx, c, "")
}

// HistoryOf is History for one whole path alone, unless that is empty. It has every bad file that is known to be beneath it.
func HistoryOf(ctx context.Context, c *client.Client, only string) ([]Fixity, error) {
	bulk := c.Bulk()
	records, err := readRecords(ctx, bulk)
	if err != nil {
		return nil, err
	}
	set, err := readSet(ctx, bulk)
	if err != nil {
		return nil, err
	}
	set.adopt(records)
	var all []Fixity
	for _, r := range append(records, &record{Path: []byte("/")}, &record{Path: []byte(only)}) {
		if path := string(r.Path); path != "" && (only == "" || path == only || path == "/") {
			all = append(all, r.fixity())
		}
	}
	slices.SortStableFunc(all, func(a, b Fixity) int { return cmp.Compare(a.Path, b.Path) })
	all = slices.CompactFunc(all, func(a, b Fixity) bool { return a.Path == b.Path })
	set.shareAmong(all)
	return slices.DeleteFunc(all, func(f Fixity) bool {
		return only != "" && f.Path != only || f.Bad == 0 && len(f.Results) == 0 && f.Unfinished == nil
	}), nil
}

// shareAmong takes paths in order, of which the first is the root.
func (s *badSet) shareAmong(all []Fixity) {
	nearestTo := func(path string) *Fixity {
		nearest := &all[0]
		for i := range all {
			if isWithin(path, all[i].Path) {
				nearest = &all[i]
			}
		}
		return nearest
	}
	nearestTo(s.overflowUnder).Bad += s.overflow
	for _, f := range s.files {
		nearest := nearestTo(string(f.Path))
		nearest.Bad++
		if f.isNamed() {
			nearest.Findings = append(nearest.Findings, f.finding())
		}
	}
	for _, f := range all {
		slices.SortFunc(f.Findings, func(a, b Finding) int { return cmp.Compare(a.Path, b.Path) })
	}
}

// Survey is History for a status. Its error says why there may be more bad files than it returns, and is for AddDoubt.
func Survey(ctx context.Context, c *client.Client) ([]Fixity, error) {
	ctx, cancel := context.WithTimeout(ctx, surveyTime)
	defer cancel()
	all, err := History(ctx, c)
	if err != nil {
		return nil, err
	}
	reply, err := c.Bulk().Do(ctx, onRoot(meta.OpStat, ""))
	if err == nil && (len(reply.Attr.Holds) > 0 || reply.Attr.RetainMode != 0 && reply.Attr.RetainUntil > time.Now().UnixNano()) {
		err = ErrRootLocked
	}
	return all, err
}

// AddDoubt gives the first cell an alarm for an error of Survey, unless that is nil.
func AddDoubt(status *client.Status, doubt error) {
	if doubt == nil || len(status.Cells) == 0 || errors.Is(doubt, ErrRootLocked) && status.Cells[0].Rules >= meta.Rules7 {
		return
	}
	alarm := doubt.Error()
	if !errors.Is(doubt, ErrRootLocked) {
		alarm = "the findings of verify could not be read: " + alarm
	}
	status.Cells[0].Alarms = append(status.Cells[0].Alarms, alarm)
}

// AddAlarm gives the first cell, which keeps the results, an alarm if any file is known to be bad. It names no path.
func AddAlarm(status *client.Status, all []Fixity) {
	var bad uint64
	for _, f := range all {
		bad += f.Bad
	}
	if bad > 0 && len(status.Cells) > 0 {
		alarm := fmt.Sprintf("files whose contents are damaged or missing: %d; `ledgerline verify --history` names them", bad)
		status.Cells[0].Alarms = append(status.Cells[0].Alarms, alarm)
	}
}
