package health

import (
	"time"

	"ledgerline/client/archive"
)

// Condition is what the runs of verify say of the cluster's contents.
type Condition string

// The conditions, from the worst.
const (
	Damaged   Condition = "damaged"
	Unknown   Condition = "unknown"
	Failed    Condition = "failed"
	Unchecked Condition = "unchecked"
	// DamagedElsewhere says that the last run found bad files at another address, and that those are not bad at the cluster's own.
	DamagedElsewhere Condition = "damaged elsewhere"
	// HasParts says that a vault holds deposits which were left unfinished.
	HasParts   Condition = "parts"
	Unfinished Condition = "unfinished"
	// Unverified says that no run has finished in the cluster's present store, at its own address.
	Unverified Condition = "unverified"
	// Overdue says that what is known is too old.
	Overdue Condition = "overdue"
	// Partial says that nothing bad was found, but that no run, nor several between them, has covered the whole tree.
	Partial Condition = "partial"
	Clean   Condition = "clean"
)

// Verified sums up the runs of verify. It names no path.
type Verified struct {
	Condition Condition `json:"condition"`
	Bad       uint64    `json:"bad"`
	// Last is the last reading of the whole tree at the cluster's own address. If several runs made it, it has their sums, and the times of the first.
	// Unless IsWhole, there has been none, and it is the last run of a part.
	Last    archive.Result `json:"last,omitzero"`
	IsWhole bool           `json:"whole"`
	// Elsewhere is the last run that finished at another, or in a former store, if that was later.
	Elsewhere archive.Result `json:"elsewhere,omitzero"`

	// These are about each path's last run, unless a later one has covered that path.
	FailedAt   time.Time `json:"failed_at,omitzero"`
	Unchecked  uint64    `json:"unchecked"`
	Unfinished bool      `json:"unfinished,omitempty"`
	HasParts   bool      `json:"has_parts,omitempty"`
	// Incomplete counts the runs that raise an alarm, because they failed or missed something.
	Incomplete int `json:"incomplete"`

	// Due is the earliest of any schedule. A schedule of a part does not put off the rest.
	Due time.Time `json:"due,omitzero"`
}

// Verified returns nil if nothing has been verified, or the caller is not shown the results.
func (e Extras) Verified() *Verified {
	if len(e.Contents) == 0 && e.Doubt == nil {
		return nil
	}
	v := new(Verified)
	var latest time.Time
	for _, f := range e.Contents {
		latest = later(latest, f.LastHeard())
	}
	for _, f := range e.Contents {
		v.add(f)
		v.HasParts = v.HasParts || !f.Superseded && len(f.Results) > 0 && f.Results[0].Parts > 0
		if !f.Superseded && (!f.IsOnlyLook || f.LastHeard().Equal(latest)) {
			v.addGaps(f)
		}
		if f.RaisesAlarm() {
			v.Incomplete++
		}
	}
	if whole := wholeOf(e.Contents); len(whole) > 0 {
		v.Last, v.IsWhole = sumOf(whole), true
	}
	if v.Last.Ended.After(v.Elsewhere.Ended) {
		v.Elsewhere = archive.Result{}
	}
	v.Due = dueOf(e.Contents)
	v.Condition = v.condition(e)
	return v
}

// wholeOf returns the paths whose last runs have covered the tree between them, or nil.
func wholeOf(contents []archive.Fixity) (whole []archive.Fixity) {
	var root []archive.Fixity
	for _, f := range contents {
		if f.IsOfWhole {
			whole = append(whole, f)
		}
		if f.Path == "/" && f.HasReadTheStore() {
			root = append(root, f)
		}
	}
	if whole == nil {
		return root
	}
	return whole
}

func sumOf(whole []archive.Fixity) archive.Result {
	sum := whole[0].Results[0]
	for _, f := range whole[1:] {
		r := f.Results[0]
		sum.Began, sum.Ended = earlier(sum.Began, r.Began), earlier(sum.Ended, r.Ended)
		sum.Files += r.Files
		sum.Bytes += r.Bytes
		sum.Bad += r.Bad
		sum.Repaired += r.Repaired
		sum.Unchecked += r.Unchecked
		sum.Missed += r.Missed
		sum.Parts += r.Parts
	}
	return sum
}

// dueOf returns zero if there is no schedule.
func dueOf(contents []archive.Fixity) (due time.Time) {
	isWholeScheduled := false
	for _, f := range contents {
		if !f.Superseded && !f.Due.IsZero() {
			due = earlier(due, f.Due)
			isWholeScheduled = isWholeScheduled || f.Path == "/"
		}
	}
	if due.IsZero() || isWholeScheduled {
		return due
	}
	for _, f := range wholeOf(contents) {
		if f.Due.IsZero() {
			due = earlier(due, f.Results[0].Ended.Add(verifyEvery))
		}
	}
	return due
}

func (v *Verified) add(f archive.Fixity) {
	v.Bad += f.Bad
	last := &v.Last
	if !f.HasReadTheStore() {
		last = &v.Elsewhere
	}
	if len(f.Results) > 0 && f.Results[0].Ended.After(last.Ended) {
		*last = f.Results[0]
	}
}

func (v *Verified) addGaps(f archive.Fixity) {
	v.Unfinished = v.Unfinished || f.Unfinished != nil
	if f.Failed != nil {
		v.FailedAt = later(v.FailedAt, f.Failed.At)
	}
	if len(f.Results) > 0 {
		v.Unchecked += f.Results[0].Unchecked
	}
}

func (v *Verified) condition(e Extras) Condition {
	switch {
	case v.Bad > 0:
		return Damaged
	case e.Doubt != nil:
		return Unknown
	case !v.FailedAt.IsZero():
		return Failed
	case v.Unchecked > 0:
		return Unchecked
	case v.Elsewhere.Bad > 0:
		return DamagedElsewhere
	case v.HasParts:
		return HasParts
	case v.Unfinished:
		return Unfinished
	case v.Last.Ended.IsZero():
		return Unverified
	case e.IsVerifyOverdue:
		return Overdue
	case !v.IsWhole:
		return Partial
	}
	return Clean
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}

// earlier takes the zero time for none.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || b.Before(a) {
		return b
	}
	return a
}
