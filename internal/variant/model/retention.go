package model

import (
	"slices"

	"ledgerline/meta"
)

func (r *request) overrides() bool { return r.isOperator() && r.flag(meta.Override) }

// lasts reports whether a retention is in force for a caller who does not override it.
func (s *state) lasts(t retention) bool { return t.mode != 0 && t.until > s.now }

func (r *request) inForce(t retention) bool {
	overridden := t.mode == meta.Governance && r.overrides()
	return r.lasts(t) && !overridden
}

func (r *request) isLocked(i *inode) bool {
	return i.hasHold() || r.inForce(r.effectiveRetention(i))
}

func (r *request) retain() meta.Code {
	subject, code := r.guarded()
	if code != meta.OK {
		return code
	}
	clearsDefault := r.flag(meta.Default)
	old := r.dueRetention(subject)
	switch {
	case !r.owns(subject):
		return meta.NotPermitted
	case clearsDefault && (r.RetainMode != 0 || subject.member):
		return meta.Invalid
	case subject.isVault || subject.member && subject.isDirectory():
		return meta.Invalid
	case !clearsDefault && r.inForce(old) && (r.RetainMode < old.mode || r.Until < old.until):
		return meta.Retained
	case r.RetainMode != 0 && r.Until <= r.now:
		return meta.Invalid
	case !r.isOperator() && !clearsDefault && r.termIsTooLong(subject):
		return meta.NotPermitted
	case !r.isOperator() && clearsDefault && subject.inherited.mode != 0:
		return meta.NotPermitted
	}
	n := r.fix(subject)
	if clearsDefault {
		n.inherited = defaultRetention{}
	} else {
		n.retention = retention{r.RetainMode, r.Until}
		r.anchorWay(subject.place, n.retention)
	}
	if n.isDraft {
		n.isDraft = false
		n.inherited = defaultRetention{}
	}
	r.change(subject, n)
	if r.RetainMode != 0 {
		r.replyMoreLinks(subject)
	}
	return meta.OK
}

func (r *request) termIsTooLong(subject *inode) bool {
	longest := r.globals().longestTermSeconds
	if subject.member {
		longest += subject.enclosingVault().periodSeconds
	}
	return r.Until > r.now+seconds(longest)
}

func (r *request) setLongestTerm() meta.Code {
	g := r.globals()
	g.longestTermSeconds = r.Period
	r.put(globalsKey, g.encode())
	return meta.OK
}

func (r *request) hold() meta.Code {
	subject, code := r.guarded()
	switch {
	case code != meta.OK:
		return code
	case !r.isOperator():
		return meta.NotPermitted
	case slices.Contains(subject.holds, r.Name):
		return meta.Exists
	case len(subject.holds) >= meta.MaxHolds:
		return meta.NoSpace
	}
	n := r.fix(subject)
	n.holds = append(slices.Clone(n.holds), r.Name)
	slices.Sort(n.holds)
	n.holdNumber = r.number
	r.pinForHold(&n, subject.place)
	r.change(subject, n)
	r.replyMoreLinks(subject)
	return meta.OK
}

func (r *request) unhold() meta.Code {
	subject, code := r.guarded()
	switch {
	case code != meta.OK:
		return code
	case !r.isOperator():
		return meta.NotPermitted
	case !slices.Contains(subject.holds, r.Name) && r.Cursor != 0:
		r.replyAttr(subject)
		return meta.OK
	case !slices.Contains(subject.holds, r.Name):
		return meta.NotFound
	case r.Cursor != 0 && r.Cursor != subject.holdNumber+1:
		return meta.VersionMismatch
	}
	n := subject.node
	if len(n.holds) == 1 && n.firstPinned != 0 {
		r.unpinFirst(&n)
	}
	// The last hold stays while it has pins, since it is what keeps the file's links as they are.
	if len(n.holds) == 1 && n.firstPinned != 0 {
		r.save(&inode{n, subject.place})
		r.replyAttr(subject)
		r.replyMoreFrom(n.holdNumber + 1)
		return meta.OK
	}
	n.holds = slices.DeleteFunc(slices.Clone(n.holds), func(name string) bool { return name == r.Name })
	r.change(subject, n)
	return meta.OK
}
