package archive

import (
	"errors"
	"fmt"
	"path/filepath"
	"sync/atomic"

	"ledgerline/client/walk"
	"ledgerline/meta"
)

// maxLooks is how often a name is examined that keeps changing just as a copy is to get it.
const maxLooks = 8

var (
	// ErrTaken says that a tree's copy has left alone something else that has an entry's name.
	ErrTaken = errors.New("something else has its name at the target; choose another target, or end the first argument with a slash to replace it")

	errOvertaken = fmt.Errorf("%w: something else was saved under its name at the target meanwhile, and stays", meta.Exists)
)

// replacing decides what a copy may change of what was at its target. A tree's copy has the path that was given, where cp and rsync
// would put it inside a directory that exists. So their users expect nothing there to be lost, unless the source ends with "/" or "/.".
type replacing struct {
	isAsked               bool
	hasRefused, hasFailed atomic.Bool
	// isTopShared says that the top directory had a name which its original lacks, and so keeps its attributes.
	isTopShared bool
	// doubtedTop is the top directory as it was, if it had only names of the original. Their contents will tell whose it is.
	doubtedTop *meta.Attr
}

func (r *replacing) learn(source string, top *walk.Entry) {
	_, name := filepath.Split(source)
	r.isAsked = !top.IsDir() || name == "" || name == "." || name == ".."
}

// refuse is for what differs from the original, and stays.
func (r *replacing) refuse() error {
	r.hasRefused.Store(true)
	return ErrTaken
}

// sparesTop reports whether the top directory, once filled, does without its original's attributes, since it may be more
// than an earlier run's copy. If it has proved to be more, it gets back the mode and owner of former.
func (r *replacing) sparesTop() (spares bool, former *meta.Attr) {
	if r.doubtedTop != nil && r.hasRefused.Load() {
		return true, r.doubtedTop
	}
	return r.isTopShared || r.doubtedTop != nil && r.hasFailed.Load(), nil
}

// noting is an Observer that remembers whether anything has failed.
type noting struct {
	Observer
	hasFailed *atomic.Bool
}

func (n noting) Fail(failure error) error {
	n.hasFailed.Store(true)
	return n.Observer.Fail(failure)
}

// isUnchanged reports whether two looks, both local or both in the archive, have seen one inode with the same contents.
// It leaves out the version and ctime, which move when another of its names is replaced.
func isUnchanged(before, now *meta.Attr) bool {
	return before != nil && now != nil && before.Inode == now.Inode && before.Mtime == now.Mtime && isAlike(before, now) && before.Digest == now.Digest
}

func isEmptyFile(a *meta.Attr) bool { return a.Type == meta.TypeFile && a.Size == 0 }
