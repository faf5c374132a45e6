package rules

import (
	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/meta"
)

func (r *request) stat() {
	subject := r.subject()
	if subject == nil {
		return
	}
	r.replyAttr(subject)
	r.timed = r.timed || r.has(meta.WithHistory)
	if r.has(meta.WithHistory) && r.hasRules9() {
		r.reply = r.reply.Byte(touchedTag).Int(subject.Touched)
	}
}

func (r *request) readlink() {
	subject := r.subject()
	if subject == nil {
		return
	}
	r.refuse(meta.Invalid, subject.Type != meta.TypeSymlink)
	r.replyValue(subject.Target)
}

func (r *request) list() {
	directory := r.subject()
	if directory == nil {
		return
	}
	r.refuse(meta.NotDirectory, !directory.IsDirectory())
	r.refuse(meta.AccessDenied, !r.may(toRead|toSearch, directory.Access))
	if r.refused() {
		return
	}
	firstDirectory := layout.Directories.Named(directory.Inode, r.Name).Successor()
	firstFile := layout.Entries.Named(directory.Inode, r.Name).Successor()
	// A few more than a page make up for some that were deleted of late.
	most := uint64(r.pageLimit()) + 3
	directoryCount := min(directory.Subdirectories, most)
	fileCount := min(directory.Size-directory.Subdirectories, most)
	if r.IsGuess() {
		r.rehearseScan(firstDirectory, directoryCount)
		r.rehearseScan(firstFile, fileCount)
		return
	}
	directories := r.scanSome(firstDirectory, directoryCount)
	files := r.scanSome(firstFile, fileCount)
	entry := inode{place: place{way: directory.into()}}
	for listed, stubs := 0, 0; directories.Valid() || files.Valid(); listed++ {
		next := &files
		if !files.Valid() || directories.Valid() && directories.Key.Name() < files.Key.Name() {
			next = &directories
		}
		if layout.IsStub(next.Value) {
			stubs++
		}
		if r.isFull(listed) || stubs > meta.MaxStubs {
			r.replyMore()
			return
		}
		isPlain := r.replyPlainEntry(directory.Inode, next.Key.Name(), next.Value)
		if !isPlain {
			entry.Parse(r.behind(next.Value))
			entry.name = next.Key.Name()
			r.replyEntry(&entry)
		}
		next.Next()
	}
}

// rehearseScan only fetches what a page will need. A busy directory would have changed before the guess was checked, and the page be made twice.
func (r *request) rehearseScan(from layout.Key, count uint64) {
	stubs := 0
	entries := r.Rehearse(from, batchFor(count))
	for i := range entries.Len() {
		entry := entries.Value(i)
		if layout.IsStub(entry) && stubs < meta.MaxStubs {
			r.Get(layout.SharedFiles.Of(layout.InodeOf(entry)))
			stubs++
		}
	}
}

func (r *request) replyEntry(entry *inode) {
	r.reply = r.reply.Byte(entryTag).String(entry.name)
	r.appendAttributes(entry)
	if r.has(meta.WithXattrs) && r.may(toRead, entry.Access) {
		for name, value := range entry.SmallXattrs.Pairs() {
			if !r.hidesXattr(string(name)) {
				r.reply = r.reply.Byte(xattrTag).Bytes(name).Bytes(value)
			}
		}
	}
}

func (r *request) places() {
	backlink := r.Scan(layout.Backlink(r.At, r.hint()).Successor(), meta.MaxPlaces+1)
	for listed := 0; backlink.Valid() && listed < meta.MaxPlaces; listed++ {
		r.reply = r.reply.Byte(placeTag).Uint(backlink.Key.Minor).String(backlink.Key.Name())
		backlink.Next()
	}
	if backlink.Valid() {
		r.replyMore()
	}
}

func (r *request) moves() {
	if r.has(meta.Arrivals) {
		r.arrivals()
		return
	}
	count := layout.ParseUint(r.Get(layout.Moves.Of(0)))
	var listed uint64
	if r.Cursor < count && r.Get(layout.Moves.Of(r.Cursor+1)) != nil {
		listed = min(count-r.Cursor, uint64(r.pageLimit()))
	}
	// No round changes the leap, so the latest settings have that of any view.
	r.reply = r.reply.Byte(movesTag).Uint(r.Settings().Leap).Uint(count).Uint(listed)
	for i := range listed {
		r.reply = r.reply.Raw(r.Must(layout.Moves.Of(r.Cursor + 1 + i)))
	}
}

func (r *request) arrivals() {
	count := layout.ParseUint(r.Get(layout.Arrivals.Of(0)))
	var listed uint64
	if r.Cursor < count && count-r.Cursor <= meta.KeptArrivals {
		listed = min(count-r.Cursor, uint64(r.pageLimit()))
	}
	r.reply = r.reply.Byte(arrivalsTag).Uint(r.Settings().Leap).Uint(count).Uint(listed)
	for i := range listed {
		arrival := layout.ParseArrival(r.Must(layout.ArrivalKey(r.Cursor + 1 + i)))
		r.reply = r.reply.Uint(arrival.Inode).Uint(arrival.Directory)
	}
}
