package model

import (
	"cmp"
	"slices"
	"time"

	"ledgerline/meta"
)

// Retention and holds (§10).

func (r *request) retain() meta.Code {
	s, code := r.guardedSubject()
	if code != meta.OK {
		return code
	}
	i := s.inode
	weakens := r.RetainMode < i.RetainMode || r.Until < i.RetainUntil
	if code := cmp.Or(
		failIf(!r.owns(i), meta.NotPermitted),
		failIf(r.has(meta.Default) && !isDirectory(i), meta.NotDirectory),
		failIf(!r.has(meta.Default) && weakens && r.retained(i), meta.Retained),
	); code != meta.OK {
		return code
	}
	if r.has(meta.Default) {
		i.DefaultMode, i.DefaultPeriod = r.RetainMode, r.Period
	} else {
		i.RetainMode, i.RetainUntil = r.RetainMode, r.Until
	}
	return r.changed(s)
}

func (r *request) seal(file *inode) {
	if file.Digest == (meta.Digest{}) || file.DefaultMode == 0 {
		return
	}
	if file.RetainUntil <= r.round.WallTime {
		file.RetainMode = 0
	}
	file.RetainMode = max(file.RetainMode, file.DefaultMode)
	file.RetainUntil = max(file.RetainUntil, r.round.WallTime+int64(file.DefaultPeriod)*int64(time.Second))
	file.DefaultMode, file.DefaultPeriod = 0, 0
}

// changeHold is Hold and Unhold.
func (r *request) changeHold() meta.Code {
	s, code := r.guardedSubject()
	if code != meta.OK {
		return code
	}
	i, adding := s.inode, r.Op == meta.OpHold
	at, held := slices.BinarySearch(i.Holds, r.Name)
	if code := cmp.Or(
		failIf(!r.Caller.Admin || !r.superuser(), meta.NotPermitted),
		failIf(adding && held, meta.Exists),
		failIf(adding && len(i.Holds) == meta.MaxHolds, meta.NoSpace),
		failIf(!adding && !held, meta.NotFound),
	); code != meta.OK {
		return code
	}
	if adding {
		i.Holds = slices.Insert(i.Holds, at, r.Name)
	} else {
		i.Holds = slices.Delete(i.Holds, at, at+1)
	}
	return r.changed(s)
}
