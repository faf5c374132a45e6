package store

import (
	"errors"
	"fmt"
	"io"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
)

const (
	manifestName = "manifest"
	draftName    = "manifest.draft"
	// A format begins the manifest, and is the version of every file that it lists. A later
	// format must keep the checksum at the manifest's end, which tells it from damage.
	lazyFormat = "ledgerline page log 5\n"
	// eagerFormat is that from before rules 8, and is only read. Its journals have every checkpoint whole, so the two marks are the same.
	eagerFormat = "ledgerline page log 4\n"
)

// manifest says what is durable. Every byte that it lists was synced before it was, so
// anything wrong with one is damage; and whatever it does not list is ignored.
type manifest struct {
	filterKey keyed.Key
	// The files lack nothing up to the checkpoint oldest, and hold nothing from after newest.
	oldest, newest uint64
	// lastFile is the highest number that a file has had. Frames name places in the log, so none may be used again.
	lastFile fileNumber
	segments []extent // oldest first
	journals []extent // oldest first
}

// extent is the part of a file that counts: a segment's table of contents, or a journal from its start.
type extent struct {
	file       fileNumber
	start, end int64
	// includes says that a segment's pages have every change that was journalled before it. It is zero if that is not known.
	// It serves an eager store's frames, which name no place in the log.
	includes position
}

func (e extent) address() address {
	return address{part: part{e.file, uint32(e.start), uint32(e.end - e.start)}}
}

func (m *manifest) write(disk Disk) error {
	encoded := append([]byte(lazyFormat), m.filterKey[:]...)
	encoded = text.AppendUint(encoded, m.oldest)
	encoded = appendExtents(encoded, m.segments)
	encoded = appendExtents(encoded, m.journals)
	for _, e := range m.segments {
		encoded = text.AppendInt(text.AppendUint(encoded, uint64(e.includes.file)), e.includes.offset)
	}
	encoded = text.AppendUint(text.AppendUint(encoded, m.newest), uint64(m.lastFile))
	draft, err := disk.Create(draftName)
	if err != nil {
		return err
	}
	_, err = draft.Write(appendChecksum(encoded, 0))
	// The folder is synced first as well, for the names of the files that are listed.
	err = errors.Join(err, draft.Sync(), draft.Close(), disk.Sync())
	if err != nil {
		return err
	}
	return errors.Join(disk.Rename(draftName, manifestName), disk.Sync())
}

func readManifest(disk Disk) (m manifest, err error) {
	file, err := disk.Open(manifestName)
	if err != nil {
		return m, err
	}
	defer file.Close()
	sealed, err := io.ReadAll(file)
	if err != nil {
		return m, err
	}
	encoded, ok := verified(sealed)
	if !ok {
		return m, corrupt(manifestName, "has a wrong checksum")
	}
	fields := text.Fields(encoded)
	found := fields.Take(uint64(len(lazyFormat)))
	if found != lazyFormat && found != eagerFormat {
		return m, fmt.Errorf("%w: %q", variant.ErrForeignFormat, found)
	}
	copy(m.filterKey[:], fields.Take(uint64(len(m.filterKey))))
	m.oldest = fields.Uint()
	m.newest = m.oldest
	m.segments = readExtents(&fields)
	m.journals = readExtents(&fields)
	for i := range m.segments {
		m.segments[i].includes = position{fileNumber(fields.Uint()), fields.Int()}
	}
	if found == lazyFormat {
		m.newest = fields.Uint()
		m.lastFile = fileNumber(fields.Uint())
	}
	return m, nil
}

func appendExtents(dst []byte, extents []extent) []byte {
	dst = text.AppendUint(dst, uint64(len(extents)))
	for _, e := range extents {
		dst = text.AppendUint(dst, uint64(e.file))
		dst = text.AppendInt(dst, e.start)
		dst = text.AppendInt(dst, e.end)
	}
	return dst
}

func readExtents(fields *text.Fields) (extents []extent) {
	for range fields.Uint() {
		extents = append(extents, extent{file: fileNumber(fields.Uint()), start: fields.Int(), end: fields.Int()})
	}
	return extents
}
