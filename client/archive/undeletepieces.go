package archive

import (
	"bytes"
	"crypto/sha256"
	"io"
	"maps"
	"slices"
	"sort"

	"ledgerline/client/walk"
	"ledgerline/meta"
)

// One writing of a file may take several saves, and each leaves a record. This file passes over what a file held only on the way.

// withoutTruncation takes a name's records, the last first. It drops the empty state with which a writing began, as a shell's ">" saves one.
// That stays if it ended by being undone, so that a second run still undoes the first.
func withoutTruncation(records []*trashed, live *meta.Attr) []*trashed {
	if len(records) < 2 || !records[0].isFilling() {
		return records
	}
	former := &records[1].Attr
	if former.Type != meta.TypeFile || live != nil && hasSameContents(live, former) && live.Mtime == former.Mtime {
		return records
	}
	return records[1:]
}

// isFilling reports whether a record is of an overwrite that found no contents.
func (t trashed) isFilling() bool {
	return !t.isRemoval() && isEmptyFile(&t.Attr) && t.Attr.Locator == ""
}

// whole takes an overwritten state of a file that was made since the given time, and follows it through the saves that only
// added to its end. Those took nothing away. Only whoever names the live file itself can mean to undo them.
// Doubt says that the choice rests on a guess of the file's age.
func (u *undeleter) whole(piece *trashed, e *walk.Entry) (state *trashed, doubt, err error) {
	p, b := pastOf(e), u.inodes.files[piece.Attr.Inode]
	hasName := p.live != nil && p.live.Inode == piece.Attr.Inode
	if b == nil || u.how.Since.IsZero() || hasName && e.Parent == nil {
		return piece, nil, nil
	}
	isAgeless := u.inodes.isAgeless(&piece.Attr)
	if u.inodes.existed(&piece.Attr) && !isAgeless {
		return piece, nil, nil
	}
	states := []*trashed{piece}
	for _, version := range slices.Sorted(maps.Keys(b.steps)) {
		if version > piece.Attr.Version {
			states = append(states, b.steps[version])
		}
	}
	// What was added in another directory may be private to that.
	moved := slices.IndexFunc(states, func(t *trashed) bool { return t.Directory != piece.Directory })
	if moved >= 0 {
		states = states[:moved]
	} else if hasName {
		states = append(states, p.liveAsRecord())
	}
	states = growing(states)
	// It has most likely only grown, which one reading shows.
	last := len(states) - 1
	isWhole, err := u.beginsWithEach(states)
	if err == nil && !isWhole {
		last = sort.Search(last-1, func(i int) bool {
			if err == nil {
				isWhole, err = u.beginsWithEach(states[:i+2])
			}
			return !isWhole
		})
	}
	switch {
	case err != nil || !isAgeless:
		return states[last], nil, err
	case hasName && u.inPlace && (piece.isFilling() || states[last].isMadeUp) && !hasSameContents(&piece.Attr, p.live):
		return nil, nil, errAgeless
	case !hasSameContents(&piece.Attr, &states[last].Attr):
		doubt = errAgeGuessed
	}
	if u.inodes.existed(&piece.Attr) || hasName && hasSameContents(&piece.Attr, p.live) { // its growth may just have been undone
		return piece, doubt, nil
	}
	return states[last], doubt, nil
}

// growing returns the first of some states, and those after it while all are in the store and none is shorter.
func growing(states []*trashed) []*trashed {
	for i := 1; i < len(states); i++ {
		before, after := &states[i-1].Attr, &states[i].Attr
		if !isBlob(before.Locator) || !isBlob(after.Locator) || after.Size < before.Size {
			return states[:i]
		}
		if after.Size == before.Size && after.Digest != before.Digest {
			return states[:i]
		}
	}
	return states
}

// beginsWithEach reports whether the last of some growing states begins with each of the others.
func (u *undeleter) beginsWithEach(states []*trashed) (bool, error) {
	last := len(states) - 1
	if states[0].Attr.Size == states[last].Attr.Size {
		return true, nil
	}
	err := u.openStore()
	if err != nil {
		return false, err
	}
	data, err := u.Store.Read(u.ctx, &states[last].Attr)
	if err != nil {
		return false, err
	}
	defer data.Close()
	hash, hashed := sha256.New(), uint64(0)
	for _, t := range states[:last] {
		added := t.Attr.Size - hashed
		sum, err := sumOf(u.ctx, hash, io.NewSectionReader(data, int64(hashed), int64(added)), added)
		if err != nil || !bytes.Equal(sum, t.Attr.Digest[:]) {
			return false, err
		}
		hashed = t.Attr.Size
	}
	return true, nil
}
