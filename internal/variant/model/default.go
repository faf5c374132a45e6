package model

// This file has the default retentions that earlier versions left (§11). None is applied, so each refuses what it would have locked.

// leftoverDefault returns an inode's default. A draft has had its own applied, and so has none.
func (n *node) leftoverDefault() defaultRetention {
	if n.isDraft {
		return defaultRetention{}
	}
	return n.inherited
}

func (n *node) hasDefault() bool { return n.leftoverDefault().mode != 0 }

// entersDefault reports whether an inode would come from another directory into one that has a default.
func (i *inode) entersDefault(to place) bool {
	return to.directory.hasDefault() && to.directory.number != i.directory.number
}
