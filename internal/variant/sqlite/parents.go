package sqlite

import (
	"slices"

	"ledgerline/meta"
)

// parents lists the directories that hold an inode's links (spec §12). It has at
// most MaxParents, none of them 0. Nothing caches it but the cache of records.
type parents []uint64

// parentsRoom is memory for a list, so that it can stay on the stack.
type parentsRoom [meta.MaxParents]uint64

// parentsOf needs the inode as its record has it, before any change to nlink. It
// serves both versions of the rules, since version 1 only ever leaves a list of one.
func (r *reader) parentsOf(in *inode, room *parentsRoom) parents {
	list := parents(room[:0])
	if in.parent == 0 {
		return list
	}
	list = append(list, in.parent)
	if in.isDirectory() || in.nlink < 2 {
		return list
	}
	value, _ := r.glance(tableXattr, in.number, meta.ParentsXattr)
	for rest := decoder(value); len(rest) > 0; {
		list = append(list, rest.uint())
	}
	return list
}

// listsParents reports whether this round keeps a list of parents for an inode.
func (w *writer) listsParents(in *inode) bool {
	return w.round.Rules >= meta.Rules2 && !in.isDirectory()
}

// relist follows a link that left one directory and reached another. Either may be
// 0, for none. It comes before nlink is changed, and the caller stamps the inode.
func (w *writer) relist(in *inode, left, reached uint64) {
	var room parentsRoom
	list := w.parentsOf(in, &room)
	hadRecord := len(list) > 1
	switch i := slices.Index(list, left); {
	case i >= 0 && reached != 0:
		list[i] = reached
	case i >= 0:
		list = slices.Delete(list, i, i+1)
	case reached != 0 && len(list) < meta.MaxParents:
		list = append(list, reached)
	}
	links := in.nlink
	if left != 0 {
		links--
	}
	if reached != 0 {
		links++
	}
	if uint64(len(list)) > links {
		list = list[1:]
	}
	in.parent = 0
	if len(list) > 0 {
		in.parent = list[0]
	}
	// The record is never listed, so it stays out of the unstored names.
	if len(list) > 1 {
		w.value = w.value[:0]
		for _, directory := range list[1:] {
			w.value = w.value.uint(directory)
		}
		w.put(tableXattr, in.number, meta.ParentsXattr, w.value)
	} else if hadRecord {
		w.delete(tableXattr, in.number, meta.ParentsXattr)
	}
}

// announceToParents announces a change once in each parent but the one already told.
func (w *writer) announceToParents(in *inode, told uint64) {
	if w.globals.watches == 0 || !w.listsParents(in) {
		return
	}
	var room parentsRoom
	list := w.parentsOf(in, &room)
	for i, directory := range list {
		if directory != told && !slices.Contains(list[:i], directory) {
			w.announce(meta.EventChanged, directory, "", in.number)
		}
	}
}
