package rules

import (
	"bytes"
	"encoding/binary"

	"ledgerline/internal/variant/isam/field"
	"ledgerline/meta"
)

// listing is what the entries of one page share.
type listing struct {
	// parent holds the directory's number, in so many bytes.
	parent      field.Front
	parentBytes int
	// shownOwners is the last mode, uid and gid that did not hide a file's contents, as its node has them.
	shownOwners []byte

	node       field.Front
	attributes field.Patch
}

func (l *listing) begin(directory uint64) {
	var number [binary.MaxVarintLen64]byte
	l.parentBytes = binary.PutUvarint(number[:], directory)
	l.parent.Load(number[:])
	l.shownOwners = l.shownOwners[:0]
}

// copyPlainEntry makes the section of a regular file that has nothing but contents, as most have, without decoding its node.
func (r *request) copyPlainEntry(name, node []byte) bool {
	const leadingNumbers, inodeAt = 11, 2
	kind, parts := node[0], uint64(node[1])
	if meta.Type(kind) != meta.TypeFile || parts&^(digestPart|locatorPart|prefixPart) != 0 {
		return false
	}
	l := &r.listing
	ends := l.node.Load(node)
	if ends.Count() < leadingNumbers {
		return false
	}
	ends.Next() // type
	ends.Next() // parts
	versionAt := ends.Next()
	ownersAt := ends.Next()
	ends.Next() // mode
	ends.Next() // uid
	sizeAt := ends.Next()
	timesAt := ends.Next()
	ends.Next() // ctime
	ends.Next() // mtime
	partsAt := ends.Next()
	shown := r.showsContents(l.node.Text(ownersAt, sizeAt))
	if !shown {
		return false
	}

	if r.omitsLocators() {
		parts &^= locatorPart
	}
	p := &l.attributes
	p.Reset()
	p.Byte(kind)
	p.Piece(&l.node, ownersAt, sizeAt)
	p.Byte(1) // nlink
	p.Piece(&l.node, sizeAt, timesAt)
	p.Piece(&l.parent, 0, l.parentBytes)
	p.Piece(&l.node, versionAt, ownersAt)
	p.Piece(&l.node, timesAt, partsAt)
	p.Byte(byte(bit(digestExtra, parts&digestPart != 0) | bit(locatorExtra, parts&locatorPart != 0)))

	contentsEnd := partsAt + int(bit(uint64(len(meta.Digest{})), parts&digestPart != 0))
	withholds := parts&locatorPart != 0 && r.withholdsLocators()
	standInBytes := 0
	if withholds {
		standInBytes = 1 + len(withheldLocator)
	} else if parts&locatorPart != 0 {
		locatorBytes, lengthBytes := field.Number(node[contentsEnd:])
		contentsEnd += lengthBytes + int(locatorBytes)
	}
	w := r.section(entryTag)
	w.Bytes(name)
	w.Raw(node[inodeAt:versionAt])
	w.Uint(uint64(len(p.Bytes()) + contentsEnd - partsAt + standInBytes))
	w.Raw(p.Bytes())
	w.Raw(node[partsAt:contentsEnd])
	if withholds {
		w.Bytes(withheldLocator)
	}
	return true
}

// showsContents is for a plain file, which cannot be sealed.
func (r *request) showsContents(owners field.Reader) bool {
	l := &r.listing
	if bytes.Equal(owners, l.shownOwners) {
		return true
	}
	unread := owners
	o := readOwnership(&unread)
	if !o.ownedBy(r.user()) && !r.seesContentsByRight(o) {
		return false
	}
	l.shownOwners = append(l.shownOwners[:0], owners...)
	return true
}
