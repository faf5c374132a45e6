package main

import (
	"crypto/rand"
	"fmt"
	"slices"

	"ledgerline/meta"
)

// Renames can push entries below meta.MaxSteps, where no request reaches them. The only way
// to them is to move a directory above them up again, so a recursive command does that.

// depthOf takes a directory for shallower than it is if its way cannot be read. Its tree's LOOP is then reported.
func (in *invocation) depthOf(dir *meta.Attr) int {
	if dir.Inode == meta.Root || dir.Parent == 0 {
		return 0
	}
	way, _ := in.Way(in.ctx, dir.Parent)
	return len(way) + 1
}

// hoist moves a directory whose entries lie too deep into the highest directory of the
// command's tree that takes it. It returns the new place, or nil if nothing was moved.
func (in *invocation) hoist(entry *treePath, attr *meta.Attr) (*treePath, error) {
	if attr.Type != meta.TypeDirectory || attr.Size == 0 || entry.depth < meta.MaxSteps {
		return nil, nil
	}
	var above []*treePath
	for dir := entry.parent; dir.parent != nil && dir.parent.inode != meta.Root && !dir.shields(attr); dir = dir.parent {
		above = append(above, dir.parent)
	}
	for _, dir := range slices.Backward(above) {
		to := dir.child(fmt.Sprintf("too-deep-%d-%.8s", attr.Inode, rand.Text()))
		_, err := in.session.Do(in.ctx, &meta.Request{
			Op: meta.OpRename, At: entry.parent.inode, Path: entry.name, IfInode: attr.Inode, ToAt: dir.inode, ToPath: to.name, Flags: meta.NoReplace,
		})
		if isOutage(err) {
			return nil, entry.about(err)
		}
		if err == nil {
			dir.refilled = true
			return to, nil
		}
	}
	return nil, nil
}

// shields reports whether somebody may be kept from a directory only by this one above it.
func (p *treePath) shields(beneath *meta.Attr) bool {
	isOpen := p.mode&0o055 == 0o055
	isAsPrivate := beneath.Mode&0o077 == 0 && beneath.UID == p.uid
	return !isOpen && !isAsPrivate
}

// weight spares a request for something deep the round in which it would be found too light.
func (p *treePath) weight() meta.Flags {
	if p.depth > meta.LightSteps+1 {
		return meta.Heavy
	}
	return 0
}
