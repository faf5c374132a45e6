package meta

// This file has what gateways and clients share in order to find their way through the trash (spec/SPEC.md §17).

// TrashBookmarkReply encodes a page that has nothing for a user, and the sealed position from which she goes on.
func TrashBookmarkReply(bookmark string) []byte {
	return appendTexts(append(TrashReply(nil, true, 0), tagValue), bookmark)
}

// MakesOrphan reports whether t is of the last name of a regular file that was open.
func (t *Trashed) MakesOrphan() bool {
	return t.Kind == Unlinked && t.Attr.Nlink == 1 && t.Attr.Type == TypeFile
}

// EndsOrphan reports whether t has the last state of an inode that ended without a name.
func (t *Trashed) EndsOrphan(inode uint64) bool {
	return t.Kind == Destroyed && t.Name == "" && t.Attr.Inode == inode
}

// NextOfOrphan returns the first position, from one on, at which the orphan that t has made can have a record.
// Those without a place come first in each deadline, by version.
func (t *Trashed) NextOfOrphan(from TrashKey) TrashKey {
	if from.Name != "" {
		return TrashKey{Deadline: from.Deadline + 1, Version: t.Version}
	}
	return TrashKey{Deadline: from.Deadline, Version: max(from.Version, t.Version)}
}
