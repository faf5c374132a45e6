package archive

import (
	"ledgerline/client/walk"
	"ledgerline/meta"
)

// firstName is the name by which a copy first met a file that has several.
type firstName struct {
	entry *walk.Entry
	// unmet counts the others.
	unmet uint64
	// done is closed once the file has been copied, or has failed. Inode is then the copy's, or 0.
	done  chan struct{}
	inode uint64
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

func (f *firstName) settle(made *meta.Attr) {
	if made != nil {
		f.inode = made.Inode
	}
	close(f.done)
}

// wait returns the inode of the copy, or 0 if there is none to link to.
func (f *firstName) wait() uint64 {
	<-f.done
	return f.inode
}
