package mount

import (
	"slices"
	"strings"
	"sync"

	"github.com/hanwen/go-fuse/v2/fuse"

	"ledgerline/meta"
)

const (
	// dots is the number of entries, "." and "..", that come before the cell's.
	dots = 2
	// maxMarks bounds the names that a listing keeps in memory, and batchMarks is how many it shelves at a time.
	maxMarks   = 1 << 16
	batchMarks = maxMarks / 2
	// The least room that an entry takes in a reply, without and with attributes.
	direntBytes     = 32
	direntPlusBytes = 160
)

// listing is an open directory. The kernel resumes by position and the cell by name, so it remembers the name at each position.
// Going back to one is exact even while entries are removed. A position keeps its name until the listing
// goes back to its very start, so what is made between two marks is not listed.
type listing struct {
	mu sync.Mutex
	// marks[i] is the name after which position first+i resumes. It is sorted, never empty, and begins a batch of the shelf, which has all the others.
	marks []string
	first uint64
	shelf shelf
	// last is the furthest position that has a mark, and ended says that no entry followed that.
	last  uint64
	ended bool
}

func (l *listing) rewind() {
	l.marks, l.first, l.last, l.ended = []string{""}, dots, dots, false
	l.shelf.clear()
}

// next returns the position after the name of the last mark that is in memory.
func (l *listing) next() uint64 { return l.first + uint64(len(l.marks)) - 1 }

func batchOf(position uint64) int { return int((position - dots) / batchMarks) }

// shelveIfFull makes room for another batch.
func (l *listing) shelveIfFull() {
	if len(l.marks) == maxMarks {
		l.shelf.put(batchOf(l.first), l.marks[:batchMarks])
		l.marks, l.first = slices.Delete(l.marks, 0, batchMarks), l.first+batchMarks
	}
}

func (l *listing) mark(name string) {
	l.shelveIfFull()
	l.marks = append(l.marks, strings.Clone(name))
	l.last++
	l.ended = false
}

// advanceTo takes batches from the shelf, until the marks reach a name or there are no more.
func (l *listing) advanceTo(name string) error {
	for l.next() < l.last && l.marks[len(l.marks)-1] < name {
		more, err := l.shelf.get(batchOf(l.next() + 1))
		if err != nil {
			return err
		}
		l.shelveIfFull()
		l.marks = append(l.marks, more...)
	}
	return nil
}

// backUp returns the name of the last mark that is at or before a position.
func (l *listing) backUp(position uint64) (string, error) {
	if position == 0 {
		l.rewind()
	}
	position = min(max(position, dots), l.last)
	if position < l.first || position > l.next() {
		for i, names := range slices.Collect(slices.Chunk(l.marks, batchMarks)) {
			l.shelf.put(batchOf(l.first)+i, names)
		}
		marks, err := l.shelf.get(batchOf(position))
		if err != nil {
			return "", err
		}
		l.marks, l.first = marks, position-(position-dots)%batchMarks
	}
	return l.marks[position-l.first], nil
}

func (fs *filesystem) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	l := new(listing)
	l.rewind()
	out.Fh = fs.listings.add(l)
	return fuse.OK
}

func (fs *filesystem) ReleaseDir(in *fuse.ReleaseIn) {
	l := fs.listings.take(in.Fh)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.shelf.clear()
}

// FsyncDir has nothing to do: a change of names is durable once it is answered.
func (fs *filesystem) FsyncDir(<-chan struct{}, *fuse.FsyncIn) fuse.Status { return fuse.OK }

func (fs *filesystem) ReadDir(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return fs.status(fs.list(in, fs.cell.names, direntBytes, func(entry fuse.DirEntry, _ *meta.Attr) bool { return out.AddDirEntry(entry) }))
}

func (fs *filesystem) ReadDirPlus(_ <-chan struct{}, in *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	return fs.status(fs.list(in, fs.cell.do, direntPlusBytes, func(entry fuse.DirEntry, attr *meta.Attr) bool {
		room := out.AddDirLookupEntry(entry)
		if room != nil && attr != nil {
			fs.enter(attr, &in.InHeader, strings.Clone(entry.Name), room)
		}
		return room != nil
	}))
}

// list offers entries to add until it has no more room. The dots have no attributes.
func (fs *filesystem) list(in *fuse.ReadIn, send sender, entryBytes uint32, add func(fuse.DirEntry, *meta.Attr) bool) error {
	l := fs.listings.get(in.Fh)
	l.mu.Lock()
	defer l.mu.Unlock()
	position := max(in.Offset, dots)
	after, err := l.backUp(in.Offset)
	if err != nil {
		return err
	}
	inodes := [dots]uint64{in.NodeId, fs.nodes.get(in.NodeId).stored().Parent}
	for i := in.Offset; i < dots; i++ {
		if !add(fuse.DirEntry{Name: ".."[:i+1], Ino: inodes[i], Mode: fuse.S_IFDIR, Off: i + 1}, nil) {
			return nil
		}
	}
	request := meta.Request{Op: meta.OpList, At: in.NodeId, As: fs.vetted(), Limit: min(in.Size/entryBytes, meta.MaxList)}
	request.Name = after
	for added := false; !added && (!l.ended || position < l.last); {
		reply, err := send(&request)
		if err != nil {
			return err
		}
		for name, attr := range reply.Page.All() {
			request.Name = name
			err = l.advanceTo(name)
			if err != nil {
				return err
			}
			i, marked := slices.BinarySearch(l.marks, name)
			if !marked && i < len(l.marks) {
				continue
			}
			entry := fuse.DirEntry{Name: name, Ino: attr.Inode, Mode: typeBits[attr.Type], Off: l.first + uint64(i)}
			if entry.Off > position {
				added = add(entry, attr)
				if !added {
					return nil
				}
			}
			if !marked {
				l.mark(name)
			}
		}
		if !reply.More {
			l.ended = true
			return nil
		}
	}
	return nil
}
