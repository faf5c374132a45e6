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
	// Unverified says that no run at the cluster's own address has finished.
	Unverified Condition = "unverified"
	Clean      Condition = "clean"
)

// Verified sums up the runs of verify. It names no path.
type Verified struct {
	Condition Condition `json:"condition"`
	Bad       uint64    `json:"bad"`
	// Last is the last run that finished at the cluster's own address.
	Last archive.Result `json:"last,omitzero"`
	// Elsewhere is the last that finished at another, if that was later.
	Elsewhere archive.Result `json:"elsewhere,omitzero"`

	// These are about each path's last run, unless a later one has covered that path.
	FailedAt   time.Time `json:"failed_at,omitzero"`
	Unchecked  uint64    `json:"unchecked"`
	Unfinished bool      `json:"unfinished,omitempty"`
	HasParts   bool      `json:"has_parts,omitempty"`
	// Incomplete counts the runs that raise an alarm, because they failed or missed something.
	Incomplete int `json:"incomplete"`

	// Due is the earliest of any schedule.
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
	if v.Last.Ended.After(v.Elsewhere.Ended) {
		v.Elsewhere = archive.Result{}
	}
	v.Condition = v.condition(e.Doubt)
	return v
}

func (v *Verified) add(f archive.Fixity) {
	v.Bad += f.Bad
	last := &v.Last
	if f.Store != "" {
		last = &v.Elsewhere
	}
	if len(f.Results) > 0 && f.Results[0].Ended.After(last.Ended) {
		*last = f.Results[0]
	}
	if !f.Superseded && !f.Due.IsZero() && (v.Due.IsZero() || f.Due.Before(v.Due)) {
		v.Due = f.Due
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

func (v *Verified) condition(doubt error) Condition {
	switch {
	case v.Bad > 0:
		return Damaged
	case doubt != nil:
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
	}
	return Clean
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
