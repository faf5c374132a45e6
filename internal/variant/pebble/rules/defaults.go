package rules

import (
	"ledgerline/internal/variant/pebble/layout"
	"ledgerline/meta"
)

// defaultRetention is a node's default mode and default period.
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

// defaultEntered returns the default that an inode enters by getting a place (§19.3). Its mode is 0 if there is none.
func (r *request) defaultEntered(i *inode, to place) defaultRetention {
	if !r.hasRules5() || to.way.directory() == i.way.directory() {
		return defaultRetention{}
	}
	directory := to.way.last().part(layout.HasRetention)
	return defaultOf(&directory)
}

// seal seals a regular file whose contents are as the write leaves them (§11, §19.1). Before rules 5 that is always final.
func (r *request) seal(file *inode, asDraft bool) {
	hasContents := len(file.Digest) != 0 || r.hasRules5() && file.Size != 0
	if !hasContents || file.DefaultMode == 0 {
		return
	}
	r.startDefault(&file.Node, asDraft && r.hasRules5())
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
