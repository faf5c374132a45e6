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
	switch {
	case !r.owns(subject):
		return meta.NotPermitted
	case r.flag(meta.Default) && (r.RetainMode != 0 || subject.member):
		return meta.Invalid
	case subject.isVault || subject.member && subject.isDirectory():
		return meta.Invalid
	case r.flag(meta.Default):
		return r.clearDefault(subject)
	case r.checkTerm(subject) != meta.OK:
		return r.checkTerm(subject)
	case r.RetainMode != 0 && r.checkReach(subject) != meta.OK:
		return r.checkReach(subject)
	}
	r.change(subject, r.retained(subject))
	if r.RetainMode != 0 && r.isTooWide(subject) {
		r.replyMoreFrom(1)
	}
	return meta.OK
}

func (r *request) clearDefault(subject *inode) meta.Code {
	if !r.isOperator() && subject.inherited.mode != 0 {
		return meta.NotPermitted
	}
	n := subject.node
	n.isDraft = false
	n.inherited = defaultRetention{}
	r.change(subject, n)
	return meta.OK
}

// checkTerm has the refusals of the retention that a Retain or a Rename asks for.
func (r *request) checkTerm(i *inode) meta.Code {
	old := r.oldRetention(i)
	switch {
	case r.inForce(old) && (r.RetainMode < old.mode || r.Until < old.until):
		return meta.Retained
	case r.RetainMode != 0 && r.Until <= r.now:
		return meta.Invalid
	case !r.isOperator() && r.termIsTooLong(i):
		return meta.NotPermitted
	}
	return meta.OK
}

func (s *state) oldRetention(i *inode) retention {
	if i.isMemberFile() && !s.isSettled(i) {
		return s.dueRetention(i)
	}
	return s.effectiveRetention(i)
}

// retained has the effects of a Retain without Default on other nodes, and returns the inode's own.
func (r *request) retained(i *inode) node {
	old := r.oldRetention(i)
	n := r.fix(i)
	wanted := retention{r.RetainMode, r.Until}
	// A caller who was shown the first end must not cut off the last.
	if r.inForce(old) {
		wanted.until = max(wanted.until, n.retention.until)
	}
	if extends := r.lasts(old) && r.RetainMode >= old.mode && r.Until >= old.until; !extends {
		n.due = 0
	}
	n.retention = wanted
	if n.isDraft {
		n.isDraft = false
		n.inherited = defaultRetention{}
	}
	r.anchorWay(i.place, n.retention)
	if !r.isTooWide(i) {
		for parent := range r.parentsOfLinked(i) {
			r.anchorWay(parent, n.retention)
		}
	}
	return n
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
	case r.checkReach(subject) != meta.OK:
		return r.checkReach(subject)
	}
	r.change(subject, r.held(subject))
	if r.isTooWide(subject) {
		r.replyMoreFrom(1)
	}
	return meta.OK
}

// held has the effects of a Hold on other nodes, and returns the inode's own.
func (r *request) held(i *inode) node {
	n := r.fix(i)
	n.holds = append(slices.Clone(n.holds), r.Name)
	slices.Sort(n.holds)
	n.holdNumber = r.number
	r.pinForHold(&n, i.place)
	if i.links > 1 && !r.isTooWide(i) {
		for r.lacksPin(&n) {
			r.pinNext(&n)
		}
	}
	return n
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
	case r.reachIsHeavy(subject):
		return meta.NeedsHeavy
	}
	n := subject.node
	inSteps := r.isTooWide(subject)
	for len(n.holds) == 1 && n.firstPinned != 0 {
		r.unpinFirst(&n)
		if inSteps {
			break
		}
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
