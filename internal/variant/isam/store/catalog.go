package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"ledgerline/internal/core/variant"
)

const (
	catalogName    = "catalog"
	newCatalogName = "catalog.new"

	// catalogFormat begins the catalog, and is the version of all the store's files. In every
	// version the catalog ends with its checksum, so that damage is not taken for another format.
	catalogFormat = "Ledgerline paged tables 3\n"
	// tieredFormat differs only in counting each section's overflows. It is written once some section has more than one.
	tieredFormat = "Ledgerline paged tables 4\n"
)

// catalog says which areas make up the tables. It is replaced whole.
type catalog struct {
	secret   secret
	nextArea areaID
	marks    marks
	sections layout
}

func (c *catalog) encode() []byte {
	out := []byte(catalogFormat)
	tiered := slices.ContainsFunc(c.sections, func(s *section) bool { return s.tiers > 1 })
	if tiered {
		out = []byte(tieredFormat)
	}
	put := func(numbers ...uint64) {
		for _, number := range numbers {
			out = binary.AppendUvarint(out, number)
		}
	}
	put(uint64(c.secret), uint64(c.nextArea), c.marks.oldest, c.marks.newest)
	for _, s := range c.sections {
		put(uint64(s.spilledBytes), uint64(len(s.low)))
		out = append(out, s.low...)
		put(uint64(len(s.copies)))
		overflows := s.overflows[:1]
		if tiered {
			overflows = s.overflows[:s.tiers]
			put(uint64(s.tiers))
		}
		for _, a := range slices.Concat([]*area{s.primary}, overflows, s.copies) {
			if a == nil {
				put(0)
				continue
			}
			put(uint64(a.id), uint64(a.rows), uint64(a.pageBlocks), uint64(a.blocks), uint64(a.skippedBlocks))
			for _, e := range a.extents {
				put(uint64(e))
			}
		}
	}
	return binary.LittleEndian.AppendUint32(out, crc32.Checksum(out, castagnoli))
}

// decodeCatalog leaves the areas without their outlines.
func decodeCatalog(encoded []byte) (*catalog, error) {
	end := len(encoded) - 4
	if end < 0 || binary.LittleEndian.Uint32(encoded[end:]) != crc32.Checksum(encoded[:end], castagnoli) {
		return nil, fmt.Errorf("%w: the catalog fails its checksum", variant.ErrCorrupt)
	}
	rest, plain := bytes.CutPrefix(encoded[:end], []byte(catalogFormat))
	rest, tiered := bytes.CutPrefix(rest, []byte(tieredFormat))
	if plain == tiered {
		return nil, fmt.Errorf("%w: the catalog begins with %.26q", variant.ErrForeignFormat, encoded)
	}
	next := func() uint64 {
		number, length := binary.Uvarint(rest)
		rest = rest[length:]
		return number
	}
	nextArea := func() *area {
		id := areaID(next())
		if id == 0 {
			return nil
		}
		a := &area{id: id, rows: int(next()), pageBlocks: int(next()), blocks: int(next()), skippedBlocks: int(next())}
		for len(a.extents) < extentsFor(a.skippedBlocks+a.blocks) {
			a.extents = append(a.extents, extent(next()))
		}
		return a
	}
	c := &catalog{secret: secret(next()), nextArea: areaID(next())}
	c.marks = marks{oldest: next(), newest: next()}
	for len(rest) > 0 {
		s := &section{spilledBytes: int(next())}
		lowBytes := next()
		s.low = bytes.Clone(rest[:lowBytes])
		rest = rest[lowBytes:]
		s.copies = make([]*area, next())
		overflows := uint64(1)
		if tiered {
			overflows = next()
		}
		s.primary = nextArea()
		for range overflows {
			overflow := nextArea()
			if overflow != nil {
				s.pile(overflow)
			}
		}
		for i := range s.copies {
			s.copies[i] = nextArea()
		}
		c.sections = append(c.sections, s)
	}
	return c, nil
}

func saveCatalog(f folder, encoded []byte) error {
	draft, err := f.open(newCatalogName)
	if err != nil {
		return err
	}
	_, err = draft.WriteAt(encoded, 0)
	err = errors.Join(err, draft.Truncate(int64(len(encoded))), draft.Sync(), draft.Close())
	if err != nil {
		return err
	}
	err = f.rename(newCatalogName, catalogName)
	if err != nil {
		return err
	}
	return f.sync()
}
