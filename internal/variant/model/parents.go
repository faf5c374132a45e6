package model

import (
	"slices"

	"ledgerline/meta"
)

// The parents of an inode (§12).

// parents returns the directories that an inode lists, one for each link.
func (s *state) parents(i *inode) (directories []uint64) {
	if i.Parent != 0 {
		directories = append(directories, i.Parent)
	}
	further, _ := s.get(xattrKey(i.Inode, meta.ParentsXattr))
	for further != "" {
		directories = append(directories, further.uint())
	}
	return directories
}

// tracksParents reports whether the inode is to be relisted when its links change.
func (r *request) tracksParents(i *inode) bool {
	return r.round.Rules >= meta.Rules2 && !isDirectory(i) && i.Nlink > 0
}

// relist notes that a link has left one directory and reached another, either
// of which may be 0. The inode has its new nlink, and has yet to be stamped.
func (r *request) relist(i *inode, left, reached uint64) {
	directories := r.parents(i)
	hadRecord := len(directories) > 1
	at := slices.Index(directories, left)
	switch {
	case at >= 0 && reached != 0:
		directories[at] = reached
	case at >= 0:
		directories = slices.Delete(directories, at, at+1)
	case reached != 0 && len(directories) < meta.MaxParents:
		directories = append(directories, reached)
	}
	if uint64(len(directories)) > i.Nlink {
		directories = directories[1:]
	}
	i.Parent = 0
	if len(directories) > 0 {
		i.Parent = directories[0]
	}
	if len(directories) > 1 {
		var further encoder
		for _, directory := range directories[1:] {
			further = further.uint(directory)
		}
		r.put(xattrKey(i.Inode, meta.ParentsXattr), further)
	} else if hadRecord {
		r.delete(xattrKey(i.Inode, meta.ParentsXattr))
	}
}

// announceElsewhere tells of a change in each parent but the one already told.
func (r *request) announceElsewhere(i *inode, told uint64) {
	directories := r.parents(i)
	for at, number := range directories {
		directory := r.inode(number)
		if directory != nil && number != told && !slices.Contains(directories[:at], number) {
			r.announce(meta.EventChanged, spot{directory: directory}, i)
		}
	}
}
