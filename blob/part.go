package blob

import (
	"encoding/json"
	"math"
	"strings"

	"ledgerline/client"
	"ledgerline/meta"
)

// AnchorText is the target of a symlink that a Part is stored for.
const AnchorText = "nothing"

// Part is contents that no file has yet, as the S3 front end keeps them during an upload. They are stored for
// a symlink, their anchor, and last as long as that does. Another symlink, their note, has the Part in JSON as its target.
// Marks and the inspection of a store meet them among the files, and only a collection removes them.
type Part struct {
	Content client.Content
	Anchor  uint64
}

// ForPart returns what to give Put or Stream for an anchor. No anchor can pass that
// version, so a collection of release 0.7.0 too leaves the blob alone until the anchor is gone.
func ForPart(anchor uint64) *meta.Attr { return &meta.Attr{Inode: anchor, Version: math.MaxUint64} }

// File returns the attributes by which the store reads and checks a part.
func (p Part) File() *meta.Attr {
	return &meta.Attr{Inode: p.Anchor, Size: p.Content.Size, Digest: p.Content.Digest, Locator: p.Content.Locator}
}

// contentsOf returns the File of the part that an entry notes, and otherwise the entry.
func contentsOf(entry *meta.Attr) *meta.Attr {
	var p Part
	if entry.Type == meta.TypeSymlink && strings.HasPrefix(entry.Text, "{") && json.Unmarshal([]byte(entry.Text), &p) == nil {
		return p.File()
	}
	return entry
}

// LocatorOf returns that of a file, or of the part that a symlink notes. It is empty for any other entry.
func LocatorOf(entry *meta.Attr) string { return contentsOf(entry).Locator }

// partFinder meets a cluster's entries in any order.
type partFinder struct {
	anchors map[uint64]bool
	noted   []*meta.Attr
}

func (f *partFinder) meet(entry *meta.Attr) {
	if entry.Type == meta.TypeSymlink && entry.Text == AnchorText {
		if f.anchors == nil {
			f.anchors = map[uint64]bool{}
		}
		f.anchors[entry.Inode] = true
	}
	if part := contentsOf(entry); part != entry {
		f.noted = append(f.noted, part)
	}
}

// each leaves out a note whose anchor is gone, as one that was copied or undeleted. Its blob may be gone too.
func (f *partFinder) each(visit func(*meta.Attr)) {
	for _, part := range f.noted {
		if f.anchors[part.Inode] {
			visit(part)
		}
	}
}

// withParts visits all the entries that each does, and then the File of each part among them.
func withParts(each func(visit func(*meta.Attr)) error, visit func(*meta.Attr)) error {
	var parts partFinder
	err := each(func(entry *meta.Attr) {
		parts.meet(entry)
		visit(entry)
	})
	if err == nil {
		parts.each(visit)
	}
	return err
}
