package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"ledgerline/client"
	"ledgerline/client/walk"
	"ledgerline/meta"
)

var (
	// errNoLink says that a further name must be dealt with as a file of its own.
	errNoLink = errors.New("it cannot be a link to the copy of its first name")

	errNotLinked = errors.New("its copy is a file of its own, and no link to that of its other names")
	errOwnXattrs = errors.New("it has extended attributes that the original lacks; end the first argument with a slash to replace it")
)

// notLinked returns the failure, if any, of a further name that has a copy of its own since making its link gave an error.
func notLinked(why error) error {
	if errors.Is(why, errNoLink) {
		return nil // the two have parted, or the first has been named as failed
	}
	return fmt.Errorf("%w: %v", errNotLinked, why)
}

// checkHasAll fails if the extended attributes of a file would be lost, were it replaced by a link to an entry or to that one's copy.
func checkHasAll(ctx context.Context, bulk *client.Bulk, e *walk.Entry, xattrs []meta.Xattr) error {
	for _, xattr := range xattrs {
		_, has, err := xattrOf(ctx, bulk, e, xattr.Name)
		if err != nil || !has {
			return cmp.Or(err, errOwnXattrs)
		}
	}
	return nil
}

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
