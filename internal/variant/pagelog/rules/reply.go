package rules

import (
	"encoding/binary"
	"slices"

	"ledgerline/internal/variant/pagelog/text"
	"ledgerline/meta"
)

// The tags of a reply's sections (§6).
const (
	tagAttr = iota + 1
	tagEntry
	tagMore
	tagSession
	tagHandle
	tagLease
	tagValue
	tagName
	tagEvent
	tagCursor
	tagRange
	tagXattr
	tagDetail
	tagUsage
	tagVault
	tagPlace
	tagMoves
	tagTrash
	tagGauges
	tagCache
	tagHistory
	tagArrivals
	tagAudit
	tagPage
	tagTouched
)

// The bits of the extras in attributes.
const (
	extraDigest = 1 << iota
	extraLocator
	extraText
	extraDevice
	extraXattrs
	extraRetention
	extraHolds
	extraWatched
)

var hiddenDigest = string(meta.HiddenDigest[:])

func (r *reader) appendAttr(dst []byte, c *meta.Call, f *found) []byte {
	return r.appendInode(append(dst, tagAttr), c, f)
}

// appendInode appends an inode's number and its attributes, with their length.
func (r *reader) appendInode(dst []byte, c *meta.Call, f *found) []byte {
	dst = append(text.AppendUint(dst, f.inode), 0)
	return prefixLength(r.appendAttributes(dst, c, f), len(dst))
}

// prefixLength puts the length of what has been appended from a start on in the byte before it, or in more if it needs them.
func prefixLength(dst []byte, start int) []byte {
	length := len(dst) - start
	if length < 0x80 {
		dst[start-1] = byte(length)
		return dst
	}
	var room [binary.MaxVarintLen64]byte
	return slices.Replace(dst, start-1, start, text.AppendUint(room[:0], uint64(length))...)
}

// appendPlainInode is appendInode for the record of a regular file that has no more than contents and small xattrs, which is nearly every
// entry of a listing. It copies the numbers as they are written, in a third of the time. For any other record it appends nothing.
func (r *reader) appendPlainInode(dst []byte, c *meta.Call, record string, parent string) ([]byte, bool) {
	const plainParts = partDigest | partSmallXattrs | partPrefix | partOverwritten | partTouched
	f := text.Fields(record[1:])
	parts := f.Uint()
	if meta.Type(record[0]) != meta.TypeFile || parts&^plainParts != 0 {
		return dst, false
	}
	dst = append(append(dst, f.Skip(1)...), 0, byte(meta.TypeFile))
	start := len(dst) - 1
	version := f.Skip(1)
	const nlink = 1
	owners := f
	dst = append(append(dst, f.Skip(3)...), nlink)      // mode, uid, gid
	dst = append(append(dst, f.Skip(1)...), parent...)  // size
	dst = append(append(dst, version...), f.Skip(3)...) // times
	dst = append(dst, byte(bit(extraDigest, parts&partDigest != 0)|bit(extraXattrs, parts&partSmallXattrs != 0)))
	if parts&partDigest != 0 {
		digest := f.Take(uint64(len(meta.Digest{})))
		// No file is sealed without one of the other parts.
		if p := readPermissions(&owners); !p.ownedBy(&c.Caller.User) && !p.showContentsTo(&c.Caller) {
			digest = hiddenDigest
		}
		dst = append(dst, digest...)
	}
	if parts&partSmallXattrs != 0 {
		dst = append(dst, f.Skip(1)...)
	}
	dst[start-1] = byte(len(dst) - start) // at most 109
	return dst, true
}

// showsContents reports whether a caller sees an inode's digest and locator (§6).
func (r *reader) showsContents(c *meta.Caller, f *found) bool {
	return f.access&meta.Read != 0 || f.showContentsTo(c) || r.exemptsOwner(&c.User, f)
}

func (r *reader) appendAttributes(dst []byte, c *meta.Call, f *found) []byte {
	parent := max(f.place.directory, meta.Root)
	if f.isOrphan() {
		parent = 0
	}
	dst = append(dst, byte(f.kind))
	dst = appendUints(dst, uint64(f.mode), uint64(f.uid), uint64(f.gid), f.nlink(), f.size, parent, f.version-f.inode)
	dst = f.appendTimes(dst)

	isPlacedDirectory := f.isDirectory() && !f.isOrphan()
	effective := r.effectiveRetention(f)
	inherited := f.unappliedDefault()
	hidden := !r.showsContents(&c.Caller, f)
	digest := f.digest
	if hidden && digest != "" {
		digest = hiddenDigest
	}
	unwanted := c.Flags&meta.NoLocator != 0 && (c.Op == meta.OpStat || c.Op == meta.OpList)
	extras := bit(extraDigest, digest != "") |
		bit(extraLocator, f.locator != "" && !hidden && !unwanted) |
		bit(extraText, f.kind == meta.TypeSymlink || isPlacedDirectory && f.inode != meta.Root) |
		bit(extraDevice, f.device != 0) |
		bit(extraXattrs, f.xattrs() != 0) |
		bit(extraRetention, effective != retention{} || inherited != term{}) |
		bit(extraHolds, f.holds != "") |
		bit(extraWatched, isPlacedDirectory && r.isWatched(f.inode))
	dst = append(append(dst, byte(extras)), digest...)
	if extras&extraLocator != 0 && r.withholdsLocators(c) {
		dst = text.AppendString(dst, meta.WithheldLocator)
	} else if extras&extraLocator != 0 {
		dst = text.AppendString(dst, f.locator)
	}
	if extras&extraText != 0 && isPlacedDirectory {
		dst = text.AppendString(dst, f.place.name)
	} else if extras&extraText != 0 {
		dst = text.AppendString(dst, f.target)
	}
	if extras&extraDevice != 0 {
		dst = text.AppendUint(dst, f.device)
	}
	if extras&extraXattrs != 0 {
		dst = text.AppendUint(dst, f.xattrs())
	}
	if extras&extraRetention != 0 {
		dst = inherited.appendTo(effective.appendTo(dst))
	}
	return append(dst, f.holds...)
}

func appendNumber(dst []byte, tag byte, n uint64) []byte { return text.AppendUint(append(dst, tag), n) }

func appendText(dst []byte, tag byte, s string) []byte { return text.AppendString(append(dst, tag), s) }

func appendLease(dst []byte, id uint64, l lease) []byte {
	dst = appendUints(append(dst, tagLease), id, l.inode)
	return text.AppendUint(append(dst, byte(l.mode)), l.deadline)
}

// appendVault appends the section of the vault on a way, if there is one.
func appendVault(dst []byte, w way) []byte {
	inode, v := w.vault()
	if inode == 0 {
		return dst
	}
	return v.appendTo(appendNumber(dst, tagVault, inode))
}
