package archive

import (
	"cmp"
	"context"
	"slices"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/meta"
)

// Fixity is what is known of the contents beneath one path that has been verified.
type Fixity struct {
	Path string `json:"path"`
	// Store is empty unless the runs read another address than the cluster's, which may be a copy. Bad is then 0.
	Store string `json:"store,omitempty"`
	// IsOnlyLook says that these runs are single looks at another address, from a machine that also reaches the cluster's own,
	// or that nothing was ever read there. They say nothing of the cluster's store, while any other run may be all that watches that.
	IsOnlyLook bool `json:"-"`
	// IsOfFormerStore says that the cluster has been given another store, or restored without one, since the last run.
	IsOfFormerStore bool `json:"former_store,omitempty"`
	// Bad counts the files that were damaged, missing or unreadable when they were last read. Findings names the first of them.
	Bad      uint64    `json:"bad"`
	Findings []Finding `json:"findings,omitempty"`
	// BadByCell has those of them whose cell is known, by its number.
	BadByCell map[int]uint64 `json:"-"`
	// Parts names the first of those that the last finished run has counted.
	Parts []Finding `json:"parts,omitempty"`
	// Results are the finished runs, latest first.
	Results    []Result `json:"results"`
	Unfinished *Result  `json:"unfinished,omitempty"`
	// Failed is a run that has failed since the last one finished.
	Failed *Failure `json:"failed,omitempty"`
	// Superseded says that a run of a path above, or of the same directory by its new name, has begun and finished since all of these, and so speaks for this one.
	Superseded bool `json:"superseded,omitempty"`
	// IsOfWhole says that the last runs of the paths which have it have together covered the whole tree. Only MarkWhole sets it.
	IsOfWhole bool `json:"-"`
	// top is the inode that the path led to, or 0 if an older release made the runs.
	top uint64
	// starts and wholeSince are the record's.
	starts     []start
	wholeSince time.Time
	// Due is when the next run of a schedule should begin.
	Due time.Time `json:"due,omitzero"`
}

// HasReadTheStore reports whether the last finished run read the one that the cluster has now, at its own address.
func (f Fixity) HasReadTheStore() bool {
	return f.Store == "" && len(f.Results) > 0 && !f.IsOfFormerStore
}

// RaisesAlarm reports whether the last run failed, or missed something that it should have checked, and that still matters.
func (f Fixity) RaisesAlarm() bool {
	fellShort := f.Failed != nil || len(f.Results) > 0 && f.Results[0].Missed > 0
	return fellShort && !f.Superseded && !f.IsOnlyLook
}

// LastHeard is the latest time that is known of any of its runs.
func (f Fixity) LastHeard() time.Time {
	times := []time.Time{{}}
	if len(f.Results) > 0 {
		times = append(times, f.Results[0].Ended)
	}
	if f.Unfinished != nil {
		times = append(times, f.Unfinished.Began)
	}
	if f.Failed != nil {
		times = append(times, f.Failed.At)
	}
	return slices.MaxFunc(times, time.Time.Compare)
}

// supersedes lets a run at the cluster's own address speak for any other.
func (r *record) supersedes(f Fixity) bool {
	isRenamed := r.Top != 0 && r.Top == f.top
	covers := (isWithin(f.Path, string(r.Path)) || isRenamed) && (len(r.Store) == 0 || string(r.Store) == f.Store)
	return covers && len(r.Results) > 0 && r.Results[0].Began.After(f.LastHeard())
}

func (r *record) due() time.Time {
	if r.EverySeconds == 0 || len(r.Results) == 0 {
		return time.Time{}
	}
	return r.Results[0].Began.Add(time.Duration(r.EverySeconds) * time.Second)
}

func (r *record) fixity() Fixity {
	f := Fixity{Path: string(r.Path), Store: string(r.Store), Failed: r.Failed, Parts: r.partFindings(), Results: append([]Result{}, r.Results...), Due: r.due(), top: r.Top}
	f.starts, f.wholeSince = r.Starts, r.WholeSince
	f.IsOnlyLook = len(r.Store) > 0 && r.EverySeconds == 0 && !r.MayBeHome
	if r.Unfinished != nil {
		f.Unfinished = &r.Unfinished.Result
	}
	return f
}

// History returns the results that are kept, by path. Each bad file counts once: for the nearest of those paths above it,
// or else for the root. Only uid 0 and administrators are shown any.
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
	present, err := blob.PresentIdentity(ctx, c)
	if err != nil {
		return nil, err
	}
	set.adopt(records)
	var all []Fixity
	for _, r := range append(records, &record{Path: []byte("/")}, &record{Path: []byte(only)}) {
		if path := string(r.Path); path != "" && (only == "" || path == only || path == "/") {
			f := r.fixity()
			f.IsOfFormerStore = f.Store == "" && len(r.Results) > 0 && (present == "" || r.Read != "" && r.Read != present)
			f.Superseded = slices.ContainsFunc(records, func(above *record) bool { return above != r && above.supersedes(f) })
			all = append(all, f)
		}
	}
	slices.SortStableFunc(all, func(a, b Fixity) int { return cmp.Or(cmp.Compare(a.Path, b.Path), cmp.Compare(a.Store, b.Store)) })
	all = slices.CompactFunc(all, func(a, b Fixity) bool { return a.Path == b.Path && a.Store == b.Store })
	set.shareAmong(all)
	return slices.DeleteFunc(all, func(f Fixity) bool {
		return only != "" && f.Path != only || f.Bad == 0 && len(f.Results) == 0 && f.Unfinished == nil && f.Failed == nil
	}), nil
}

// shareAmong takes paths in order, of which the first is the root.
func (s *badSet) shareAmong(all []Fixity) {
	nearestTo := func(path string) *Fixity {
		nearest := &all[0]
		for i := range all {
			if all[i].Store == "" && isWithin(path, all[i].Path) {
				nearest = &all[i]
			}
		}
		return nearest
	}
	nearestTo(s.overflowUnder).Bad += s.overflow
	for _, f := range s.files {
		nearest := nearestTo(string(f.Path))
		nearest.Bad++
		if nearest.BadByCell == nil {
			nearest.BadByCell = map[int]uint64{}
		}
		nearest.BadByCell[meta.CellOf(f.Inode)]++
		if f.isNamed() {
			nearest.Findings = append(nearest.Findings, f.finding())
		}
	}
	for _, f := range all {
		slices.SortFunc(f.Findings, func(a, b Finding) int { return cmp.Compare(a.Path, b.Path) })
	}
}
