package rules

import "ledgerline/meta"

// Default retentions, which rules 5 apply (§19). Rules 6 only refuse to fill what still has one (§11).

// seal starts the default of a file that the write has given contents.
func seal(r *request) {
	f := &r.subject
	if hasDefaultMode(r, f) && (f.digest != nil || f.size != 0) {
		opensToWrite := opensToo(r, f) && r.call.Access&meta.Write != 0
		goesOnWriting := r.handle.Access&meta.Write != 0 && r.call.Op != meta.OpClose
		f.startDefault(r.now, opensToWrite || goesOnWriting)
		anchorWay(r)
	}
}

// startDefault turns an inherited retention into the file's own. A draft keeps the default, for its next save.
func (n *node) startDefault(now int64, asDraft bool) {
	if n.retention.until <= now {
		n.retention.mode = 0
	}
	n.retention.mode = max(n.retention.mode, n.defaults.mode)
	n.retention.until = max(n.retention.until, now+seconds(n.defaults.periodSeconds))
	n.anchor.isDraft = true
	if !asDraft {
		n.endDraft()
	}
}

func (n *node) endDraft() {
	n.anchor.isDraft = false
	n.defaults = defaults{}
}

// isOpenDraft counts the handle by which the subject was found, even once the write has closed it.
func isOpenDraft(r *request, f *found) bool {
	return f.anchor.isDraft && underRules5(r, f) && (r.accessTo(f)&meta.Write != 0 || hasWriter(r, f))
}

// defaultOf leaves out that of a draft, which rules 6 take to have been applied.
func (r *request) defaultOf(f *found) defaults {
	if f.anchor.isDraft && underRules6(r, f) {
		return defaults{}
	}
	return f.defaults
}

func (d defaults) isWeakerThan(other defaults) bool {
	return d.mode < other.mode || d.periodSeconds < other.periodSeconds
}

func hasDefault(r *request, f *found) bool          { return r.defaultOf(f).mode != 0 }
func hasDefaultMode(_ *request, f *found) bool      { return f.defaults.mode != 0 }
func directoryHasDefault(_ *request, f *found) bool { return f.way != nil && f.way.defaults.mode != 0 }
func entersDefault(r *request, f *found) bool {
	return crosses(r, f) && directoryHasDefault(r, &r.target)
}
func hasWeakerDefault(r *request, f *found) bool {
	return f.defaults.isWeakerThan(r.target.way.defaults)
}

func defaultIsTooLong(r *request, _ *found) bool { return r.call.Period > r.globals.LongestTermSeconds }

func weakensDefault(r *request, f *found) bool {
	return defaults{r.call.RetainMode, r.call.Period}.isWeakerThan(f.defaults)
}

func linkStartsDefault(r *request, f *found) bool {
	return underRules5(r, f) && hasDefault(r, f) && (!f.anchor.isDraft || entersDefault(r, f))
}

func startLinkedDefault(r *request) {
	r.subject.startDefault(r.now, true)
	anchorWay(r)
	r.anchorFor(&r.subject, r.target.way)
}
