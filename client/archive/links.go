package archive

import (
	"errors"

	"ledgerline/client/walk"
	"ledgerline/meta"
)

// errNoLink says that a further name must be dealt with as a file of its own.
var errNoLink = errors.New("it cannot be a link to the copy of its first name")

// firstName is the name by which a copy first met a file that has several.
type firstName struct {
	entry *walk.Entry
	// unmet counts the others.
	unmet uint64
	// done is closed once the file has been copied, or has failed.
	done chan struct{}
	outcome
}

// outcome is what became of an entry. An inode's number says little by itself: the file may have changed since
// the walk met it, or have been removed and left its number to another. So a further name is compared with these.
type outcome struct {
	// original is what was really read.
	original meta.Attr
	// made is the copy, or nil if there is none to link to. Replaced is what had its name before, or nil.
	made, replaced *meta.Attr
}

// linkedFiles remembers each file with several names until all have been met. One goroutine uses it.
type linkedFiles map[[2]uint64]*firstName

// meet returns nil for a file with one name. The one whose name is the first must call settle.
func (l linkedFiles) meet(fileSystem uint64, e *walk.Entry) (first *firstName, isFirst bool) {
	key := [2]uint64{fileSystem, e.Attr.Inode}
	first = l[key]
	switch {
	case first != nil:
		first.unmet--
		if first.unmet == 0 {
			delete(l, key)
		}
		return first, false
	case e.Attr.Nlink < 2 || e.Parent == nil:
		return nil, false
	}
	l[key] = &firstName{entry: e.Parent.Child(e.Name, &e.Attr), unmet: e.Attr.Nlink - 1, done: make(chan struct{})}
	return l[key], true
}

func (f *firstName) settle(o outcome) {
	f.outcome = outcome{original: *detached(&o.original), made: detached(o.made), replaced: detached(o.replaced)}
	close(f.done)
}

// wait returns once the outcome is known.
func (f *firstName) wait() { <-f.done }

// detached returns a copy that keeps no reply in memory.
func detached(attr *meta.Attr) *meta.Attr {
	if attr == nil {
		return nil
	}
	return &new(walk.Entry).Child("", attr).Attr
}
