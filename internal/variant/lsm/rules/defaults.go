package rules

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// defaultRetention is a node's default mode and default period. Rules 5 apply it (§19), and rules 6 only refuse what it would have locked (§11).
type defaultRetention struct {
	mode          meta.RetainMode
	periodSeconds uint64
}

func defaultOf(node *layout.Node) defaultRetention {
	return defaultRetention{node.DefaultMode, node.DefaultPeriod}
}

func (d defaultRetention) isWeakerThan(other defaultRetention) bool {
	return d.mode < other.mode || d.periodSeconds < other.periodSeconds
}

func (w way) defaultOfLast() defaultRetention {
	if w.last().Parts&layout.HasRetention == 0 {
		return defaultRetention{}
	}
	directory := layout.ParseNode(w.last().Node)
	return defaultOf(&directory)
}

// shownDefault returns the default that attributes show. Under rules 6 a draft's has been applied, and is no longer one.
func (r *request) shownDefault(node *layout.Node) defaultRetention {
	if node.IsDraft && r.hasRules6() {
		return defaultRetention{}
	}
	return defaultOf(node)
}

// clearDefault is Retain with Default under rules 6.
func (r *request) clearDefault(subject *inode) {
	r.refuse(meta.Invalid, r.RetainMode != 0 || subject.IsMember)
	r.refuse(meta.NotPermitted, !r.isOperator() && subject.DefaultMode != 0)
	if r.refused() {
		return
	}
	endDefault(&subject.Node)
	r.saveAndReply(subject)
}

// setDefault is Retain with Default under rules 5.
func (r *request) setDefault(subject *inode) {
	weakens := defaultRetention{r.RetainMode, r.Period}.isWeakerThan(defaultOf(&subject.Node))
	r.refuse(meta.NotDirectory, !subject.IsDirectory())
	r.refuse(meta.NotPermitted, !r.isOperator() && (weakens || r.Period > r.Settings().LongestTerm))
	if r.refused() {
		return
	}
	subject.DefaultMode = r.RetainMode
	subject.DefaultPeriod = r.Period
	r.saveAndReply(subject)
}

// linkUnderDefaults is the last refusal and the further effect that Link has under rules 5.
func (r *request) linkUnderDefaults(file *inode, to place) {
	entered := to.way.defaultOfLast()
	enters := entered.mode != 0 && to.way.directory() != file.way.directory()
	r.refuse(meta.CrossVolume, file.Type == meta.TypeFile && enters && defaultOf(&file.Node).isWeakerThan(entered))
	if !r.refused() && file.DefaultMode != 0 && (!file.IsDraft || enters) {
		r.startDefault(&file.Node, true)
		r.anchor(file, file.way)
		r.anchor(file, to.way)
	}
}

// seal starts, under rules 5, the default of a regular file whose contents are as the write leaves them.
func (r *request) seal(file *inode, asDraft bool) {
	hasContents := len(file.Digest) != 0 || file.Size != 0
	if r.hasRules6() || !hasContents || file.DefaultMode == 0 {
		return
	}
	r.startDefault(&file.Node, asDraft)
	r.anchor(file, file.way)
}

func (r *request) startDefault(node *layout.Node, asDraft bool) {
	if node.Retention.Until <= r.Now {
		node.Retention.Mode = 0
	}
	node.Retention.Mode = max(node.Retention.Mode, node.DefaultMode)
	node.Retention.Until = max(node.Retention.Until, plusSeconds(r.Now, node.DefaultPeriod))
	if asDraft {
		node.IsDraft = true
	} else {
		endDefault(node)
	}
}

// endDefault leaves a file with only the retention that it has now.
func endDefault(node *layout.Node) {
	node.IsDraft = false
	node.DefaultMode = 0
	node.DefaultPeriod = 0
}
