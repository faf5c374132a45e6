package main

import (
	"path"
	"slices"
	"strings"

	"ledgerline/meta"
)

// treePath is a path that a walk has reached. It is spelt out only to be printed:
// a string for each level of a deep tree would take the square of its depth.
type treePath struct {
	parent *treePath
	name   string
	// depth is as the cell counts it. The rest is set for a directory once it is entered.
	depth     int
	inode     uint64
	mode, uid uint32
	// refilled says that a directory has been hoisted into this one.
	refilled bool
}

// child copies the name, which would keep its whole page in memory.
func (p *treePath) child(name string) *treePath {
	return &treePath{parent: p, name: strings.Clone(name), depth: p.depth + 1}
}

func (p *treePath) enter(dir *meta.Attr) { p.inode, p.mode, p.uid = dir.Inode, dir.Mode, dir.UID }

func (p *treePath) String() string {
	if p.parent == nil {
		return p.name
	}
	var names []string
	for ; p != nil; p = p.parent {
		names = append(names, p.name)
	}
	slices.Reverse(names)
	return path.Join(names...)
}
