package rules

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

// defaultRetention is a node's default mode and default period. Older rules left it (§19), and these only refuse what it would have locked (§11).
type defaultRetention struct {
	mode          meta.RetainMode
	periodSeconds uint64
}

func defaultOf(node *layout.Node) defaultRetention {
	return defaultRetention{node.DefaultMode, node.DefaultPeriod}
}

func (w way) defaultOfLast() defaultRetention {
	if w.last().Parts&layout.HasRetention == 0 {
		return defaultRetention{}
	}
	directory := layout.ParseNode(w.last().Node)
	return defaultOf(&directory)
}

// shownDefault returns the default that attributes show. A draft's has been applied, and is no longer one.
func shownDefault(node *layout.Node) defaultRetention {
	if node.IsDraft {
		return defaultRetention{}
	}
	return defaultOf(node)
}

// clearDefault is Retain with Default.
func (r *request) clearDefault(subject *inode) {
	r.refuse(meta.Invalid, r.RetainMode != 0 || subject.IsMember)
	r.refuse(meta.NotPermitted, !r.isOperator() && subject.DefaultMode != 0)
	if r.refused() {
		return
	}
	endDefault(&subject.Node)
	r.saveAndReply(subject)
}

// endDefault leaves a file with only the retention that it has now.
func endDefault(node *layout.Node) {
	node.IsDraft = false
	node.DefaultMode = 0
	node.DefaultPeriod = 0
}
