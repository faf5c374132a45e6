package rules

// Default retentions, which older rules have left. These rules only refuse to fill what still has one (§11).

// standingDefault leaves out that of a draft, which has been applied.
func (n *node) standingDefault() defaults {
	if n.anchor.isDraft {
		return defaults{}
	}
	return n.defaults
}

func hasDefault(_ *request, f *found) bool          { return f.standingDefault().mode != 0 }
func hasDefaultMode(_ *request, f *found) bool      { return f.defaults.mode != 0 }
func directoryHasDefault(_ *request, f *found) bool { return f.way != nil && f.way.defaults.mode != 0 }

func entersDefault(r *request, f *found) bool {
	return crosses(r, f) && directoryHasDefault(r, &r.target)
}

func clearDefault(r *request) {
	r.subject.anchor.isDraft = false
	r.subject.defaults = defaults{}
}

func isDraft(_ *request, f *found) bool { return f.anchor.isDraft }
