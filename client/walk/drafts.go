package walk

import (
	"regexp"
	"time"

	"ledgerline/meta"
)

// Many programs write a file under one name and then give it another. A walk may meet it under both, and must not drop the
// second, which may have replaced a file. So such a draft is as well two files, one after the other. See journal/going-back.md.

// draftLife is how long a file may keep a temporary name after it was written.
const draftLife = time.Minute

// temporaryName fits those of rsync, sed, editors, browsers and mkstemp.
var temporaryName = regexp.MustCompile(`^[.#~]|~$|(?i:^te?mp|\.te?mp|\.(part|partial|new|crdownload)$)|(^sed|\.)[[:alnum:]]{6}$`)

// drafts tells them from the files that a walk must meet once.
type drafts struct {
	began int64
	// before has, by cell, the latest write that is known to have come before the walk.
	before map[int]uint64
}

func newDrafts() drafts { return drafts{began: time.Now().UnixNano(), before: map[int]uint64{}} }

func (d *drafts) learn(a *meta.Attr) {
	if a.Inode != meta.Root && a.Ctime < d.began {
		cell := meta.CellOf(a.Inode)
		d.before[cell] = max(d.before[cell], a.Version&meta.MaxNumber)
	}
}

// seemsNew goes by the atime. No read changes that, so it is when the inode was made, unless it has been set.
func (d *drafts) seemsNew(a *meta.Attr) bool {
	return d.began <= a.Atime && a.Atime <= a.Ctime && a.Inode&meta.MaxNumber > d.before[meta.CellOf(a.Inode)]
}

// has is true of a file that was made during the walk, or that is being written under a temporary name.
func (d *drafts) has(e *Entry) bool {
	a := &e.Attr
	// A mount shows a new file as empty until it is saved.
	isInHand := a.Size == 0 || min(max(a.Atime, a.Mtime), a.Ctime) >= d.began-int64(draftLife)
	return !e.IsDir() && (d.seemsNew(a) || isInHand && temporaryName.MatchString(e.Name))
}
