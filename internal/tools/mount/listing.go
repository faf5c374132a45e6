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
	// maxMarks bounds the names that a listing keeps.
	maxMarks = 1 << 16
	// The least room that an entry takes in a reply, without and with attributes.
	direntBytes     = 32
	direntPlusBytes = 160
)

// listing is an open directory. The kernel resumes by position and the cell by
// name, so it remembers the names at the latest positions. Going back to one of
// those is exact even while entries are removed; going further counts afresh.
// A position keeps its name until then, so what is made between two marks is not listed.
type listing struct {
	mu sync.Mutex
	// marks[i] is the name after which position first+i resumes. It is sorted, and never empty.
	marks []string
	first uint64
	// ended says that no entry followed the last mark.
	ended bool
}

func (l *listing) rewind() { l.marks, l.first, l.ended = []string{""}, dots, false }

// next returns the position after the last mark's name.
func (l *listing) next() uint64 { return l.first + uint64(len(l.marks)) - 1 }

func (l *listing) mark(name string) {
	if len(l.marks) == maxMarks {
		l.marks, l.first = slices.Delete(l.marks, 0, maxMarks/2), l.first+maxMarks/2
	}
	l.marks = append(l.marks, strings.Clone(name))
	l.ended = false
}

// backUp returns the name of the last mark that is at or before a position.
func (l *listing) backUp(position uint64) string {
	if position == 0 || max(position, dots) < l.first {
		l.rewind()
	}
	return l.marks[min(max(position, dots), l.next())-l.first]
}

func (fs *filesystem) OpenDir(_ <-chan struct{}, _ *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	out.Fh = fs.listings.add(&listing{marks: []string{""}, first: dots})
	return fuse.OK
}

func (fs *filesystem) ReleaseDir(in *fuse.ReleaseIn) { fs.listings.take(in.Fh) }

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
	after := l.backUp(in.Offset)
	inodes := [dots]uint64{in.NodeId, fs.nodes.get(in.NodeId).stored().Parent}
	for i := in.Offset; i < dots; i++ {
		if !add(fuse.DirEntry{Name: ".."[:i+1], Ino: inodes[i], Mode: fuse.S_IFDIR, Off: i + 1}, nil) {
			return nil
		}
	}
	request := meta.Request{Op: meta.OpList, At: in.NodeId, As: fs.vetted(), Limit: min(in.Size/entryBytes, meta.MaxList)}
	request.Name = after
	for added := false; !added && (!l.ended || position < l.next()); {
		reply, err := send(&request)
		if err != nil {
			return err
		}
		for name, attr := range reply.Page.All() {
			request.Name = name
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
