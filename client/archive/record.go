package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// The results of verifying a path are an extended attribute of the root. So they are voted on, backed up and seen from every
// machine. Only uid 0 can read or write one of this name.
const (
	recordPrefix = "trusted.ledgerline.verify."
	// maxRecords leaves the root room for other attributes.
	maxRecords = 32
	maxResults = 36
	// problemBytes is the part of a record that names files.
	problemBytes = 36 << 10
)

// The conditions in which Verify finds a file. Only Unchecked says nothing of its contents.
const (
	Damaged    = "damaged"
	Missing    = "missing"
	Unreadable = "unreadable"
	Repaired   = "repaired"
	Unchecked  = "unchecked"
)

// Finding is a path that was not found intact.
type Finding struct {
	Path      string `json:"path"`
	Condition string `json:"condition"`
	Detail    string `json:"detail,omitempty"`
}

func (f Finding) isLoss() bool { return f.Condition != Repaired && f.Condition != Unchecked }

// Result is that of one run of Verify, with the runs that it has resumed.
type Result struct {
	Began time.Time `json:"began"`
	Ended time.Time `json:"ended,omitzero"`
	Files uint64    `json:"files"`
	Bytes uint64    `json:"bytes"`
	// Bad counts the files that are damaged, missing or unreadable, and were not repaired.
	Bad       uint64 `json:"bad"`
	Repaired  uint64 `json:"repaired"`
	Unchecked uint64 `json:"unchecked"`
}

// findings names as many as fit in a record.
type findings struct {
	Named []storedFinding `json:"named,omitempty"`
	// Unnamed counts the bad files that did not.
	Unnamed uint64 `json:"unnamed,omitempty"`
}

// storedFinding has a path's exact bytes, which JSON's strings cannot hold.
type storedFinding struct {
	Path      []byte `json:"p"`
	Condition string `json:"c"`
	Inode     uint64 `json:"i"`
	// HasMoved says that it is still bad, but no longer at that path.
	HasMoved bool `json:"m,omitempty"`
}

func (f storedFinding) finding() Finding {
	found := Finding{Path: string(f.Path), Condition: f.Condition}
	if f.HasMoved {
		found.Detail = "it has moved since; a run of / names it"
	}
	return found
}

func (f *findings) bad() (count uint64) {
	for _, named := range f.Named {
		if named.finding().isLoss() {
			count++
		}
	}
	return count + f.Unnamed
}

// record is what is kept of one path.
type record struct {
	Path []byte `json:"path"`
	// Results are the finished ones, latest first. Open is what the latest found, less what a run of another path has seen since.
	Results []Result `json:"results,omitempty"`
	Open    findings `json:"open,omitzero"`
	// Unfinished is a run that is under way or was stopped.
	Unfinished   *checkpoint `json:"unfinished,omitempty"`
	EverySeconds uint64      `json:"every_s,omitempty"`
}

// checkpoint is how far a run has come.
type checkpoint struct {
	Result
	Found findings `json:"found,omitzero"`
	// After is the last path from the top that has been dealt with, like all before it.
	After []byte `json:"after,omitempty"`
}

func (r *record) bad() uint64 {
	if r.Unfinished == nil {
		return r.Open.bad()
	}
	return max(r.Open.bad(), r.Unfinished.Found.bad())
}

func recordName(path string) string {
	sum := sha256.Sum256([]byte(path))
	return fmt.Sprintf("%s%x", recordPrefix, sum[:8])
}

// readRecords returns none to a caller other than uid 0.
func readRecords(ctx context.Context, c *client.Client) (records []*record, err error) {
	names, err := c.ListXattr(ctx, "/")
	if err != nil {
		return nil, err
	}
	for _, name := range names {
		if !strings.HasPrefix(name, recordPrefix) {
			continue
		}
		value, err := c.GetXattr(ctx, "/", name)
		if errors.Is(err, meta.NoAttribute) {
			continue
		}
		if err != nil {
			return nil, err
		}
		r := new(record)
		if json.Unmarshal([]byte(value), r) == nil { // the next run of its path replaces one that cannot be read
			records = append(records, r)
		}
	}
	slices.SortFunc(records, func(a, b *record) int { return cmp.Compare(string(a.Path), string(b.Path)) })
	return records, nil
}

// write drops names of the last result until the record fits.
func (r *record) write(ctx context.Context, bulk *client.Bulk) error {
	for {
		value, _ := json.Marshal(r) // it holds nothing that could fail
		if len(value) <= meta.MaxXattrValue {
			_, err := bulk.Do(ctx, &meta.Request{Op: meta.OpSetXattr, At: meta.Root, Name: recordName(string(r.Path)), Value: string(value)})
			return err
		}
		if len(r.Open.Named) == 0 {
			return meta.NameTooLong
		}
		bad := r.Open.bad()
		r.Open = findings{Named: r.Open.Named[:len(r.Open.Named)/2]}
		r.Open.Unnamed = bad - r.Open.bad()
	}
}

func isWithin(path, dir string) bool {
	return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/")
}

// supersede takes from a record what a finished run of another path has looked at again, and reports whether there was any.
// Of the findings that the run may have met, it keeps those that stillOpen returns.
func (r *record) supersede(path string, stillOpen func([]storedFinding) []storedFinding) bool {
	before := r.Open.bad()
	var covered []storedFinding
	r.Open.Named = slices.DeleteFunc(r.Open.Named, func(f storedFinding) bool {
		isCovered := f.HasMoved || isWithin(string(f.Path), path)
		if isCovered {
			covered = append(covered, f)
		}
		return isCovered
	})
	r.Open.Named = append(r.Open.Named, stillOpen(covered)...)
	changed := false
	if isWithin(string(r.Path), path) {
		r.Open.Unnamed = 0
		changed = r.Unfinished != nil && r.Unfinished.Found.bad() > 0
	}
	if changed {
		r.Unfinished = nil
	}
	return changed || len(covered) > 0 || r.Open.bad() != before
}

// leastWorthKeeping prefers a record with no alarm and no schedule, and then that of the smallest tree.
func leastWorthKeeping(records []*record) *record {
	files := func(r *record) uint64 {
		if len(r.Results) == 0 {
			return 0
		}
		return r.Results[0].Files
	}
	return slices.MinFunc(records, func(a, b *record) int {
		return cmp.Or(cmp.Compare(a.bad(), b.bad()), cmp.Compare(min(a.EverySeconds, 1), min(b.EverySeconds, 1)), cmp.Compare(files(a), files(b)))
	})
}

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

// History returns the results that are kept, by path. Only uid 0 is shown any.
func History(ctx context.Context, c *client.Client) (all []Fixity, err error) {
	records, err := readRecords(ctx, c)
	for _, r := range records {
		f := Fixity{Path: string(r.Path), Bad: r.bad(), Results: append([]Result{}, r.Results...), Due: r.due()}
		found := r.Open
		if r.Unfinished != nil {
			f.Unfinished = &r.Unfinished.Result
		}
		if r.Unfinished != nil && r.Unfinished.Found.bad() > found.bad() {
			found = r.Unfinished.Found
		}
		for _, named := range found.Named {
			f.Findings = append(f.Findings, named.finding())
		}
		all = append(all, f)
	}
	return all, err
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
