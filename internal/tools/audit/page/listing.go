package page

import (
	"crypto/sha256"
	"encoding/binary"

	"ledgerline/meta"
)

// Listed is the kind of an inventory's events, which no cell makes. Number is the inode's version,
// Text a symlink's target, and Detail the count of its holds.
const Listed meta.EventKind = 0

// Listing makes the pages of an inventory. They are in no chain, so their former head is zero.
type Listing struct {
	page []byte
	time int64
}

// Add lists an entry that was seen at about some time.
func (l *Listing) Add(now int64, directory uint64, path string, a *meta.Attr) {
	if len(l.page) == 0 {
		l.page, l.time = binary.AppendVarint(make([]byte, sha256.Size), now), now
	}
	size, age, target, digest := a.Size, a.Mtime-l.time, a.Text, string(a.Digest[:])
	if a.Type == meta.TypeDirectory {
		size, age, target = 0, 0, ""
	}
	if a.Digest == (meta.Digest{}) {
		digest = ""
	}
	l.uint(uint64(Listed), 0, 0, 0, a.Version, 0, 0, uint64(len(a.Holds)), 0)
	l.bytes(target)
	l.uint(a.Inode, 0, directory)
	l.bytes(path)
	l.uint(uint64(a.Type), uint64(a.Mode), uint64(a.UID), uint64(a.GID), size)
	l.page = binary.AppendVarint(append(binary.AppendVarint(l.page, age), byte(a.RetainMode)), a.RetainUntil)
	l.bytes(digest)
	l.bytes("")
}

// Len is the length of the page so far.
func (l *Listing) Len() int { return len(l.page) }

// Take returns the page, and begins another.
func (l *Listing) Take() Page {
	p := Page(l.page)
	l.page = nil
	return p
}

func (l *Listing) uint(numbers ...uint64) {
	for _, number := range numbers {
		l.page = binary.AppendUvarint(l.page, number)
	}
}

func (l *Listing) bytes(text string) {
	l.uint(uint64(len(text)))
	l.page = append(l.page, text...)
}
