package store

import (
	"bufio"
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"ledgerline/internal/core/variant"
)

// A format names the layout of both files. It is the first frame of the root file in every version.
const (
	// flatFormat is that of release 0.6.0, and is only read. It has no patches, begins each index in a block of its own, and holds exactly one checkpoint.
	flatFormat    = "ledgerline bolt 3"
	layeredFormat = "ledgerline bolt 4"
)

var errNoRoot = errors.New("the store has not been created")

// A root is the whole tree, but for the extents. Its file is frames, each salted with its position: the format, a rootHeader,
// a frame for each branch, and one for each reel. In the flat format each of those is a placement, followed by a branch's low key.
//
// In the layered format the header is followed by the newest mark, and the others are these numbers as varints, and then the low key:
//
//	the name of the buffer, and the number of extents
//	for each extent: start, blocks, serial, leafBlocks, indexOffset, records, deletions
type root struct {
	isFlat bool
	// It has every change through the checkpoint oldest, and none after newest.
	oldest, newest uint64
	secret         [2]uint64
	serial         uint64
	branches       []savedBranch
	reels          []*extent
}

type savedBranch struct {
	low []byte
	contents
	spooled spooling
}

type rootHeader struct {
	Mark, Serial, Branches, Reels uint64
	Secret                        [2]uint64
}

// A placement has no Blocks for a branch that has no extent.
type placement struct {
	Start                       int64
	Serial, BufferName          uint64
	Blocks, LeafBlocks, Records uint32
}

func (p *placement) extent() *extent {
	return &extent{run: run{p.Start, int64(p.Blocks)}, serial: p.Serial, leafBlocks: int(p.LeafBlocks), indexOffset: int(p.LeafBlocks) * blockBytes, records: int(p.Records)}
}

func newRoot() *root {
	var secret [16]byte
	rand.Read(secret[:])
	return &root{
		secret:   [2]uint64{binary.LittleEndian.Uint64(secret[:]), binary.LittleEndian.Uint64(secret[8:])},
		branches: []savedBranch{{}},
	}
}

func (r *root) encode() []byte {
	var payload []byte
	for _, number := range [...]uint64{r.oldest, r.serial, uint64(len(r.branches)), uint64(len(r.reels)), r.secret[0], r.secret[1], r.newest} {
		payload = binary.LittleEndian.AppendUint64(payload, number)
	}
	frames := appendFrame(nil, 0, []byte(layeredFormat))
	frames = appendFrame(frames, 1, payload)
	for i := range r.branches {
		b := &r.branches[i]
		payload = append(appendExtents(payload[:0], &b.contents, b.spooled.name), b.low...)
		frames = appendFrame(frames, uint32(2+i), payload)
	}
	for i, reel := range r.reels {
		var c contents
		c.push(reel)
		payload = appendExtents(payload[:0], &c, 0)
		frames = appendFrame(frames, uint32(2+len(r.branches)+i), payload)
	}
	return frames
}

func appendExtents(dst []byte, c *contents, bufferName uint64) []byte {
	dst = binary.AppendUvarint(dst, bufferName)
	dst = binary.AppendUvarint(dst, uint64(c.depth))
	for _, e := range c.layers() {
		for _, number := range [...]int{int(e.start), int(e.blocks), int(e.serial), e.leafBlocks, e.indexOffset, e.records, e.deletions} {
			dst = binary.AppendUvarint(dst, uint64(number))
		}
	}
	return dst
}

// decodeBranch decodes a reel too, as a branch with one extent. The payload has passed its checksum.
func (r *root) decodeBranch(payload []byte) (b savedBranch, err error) {
	if r.isFlat {
		var p placement
		used, err := binary.Decode(payload, binary.LittleEndian, &p)
		if p.Blocks > 0 {
			b.push(p.extent())
		}
		b.spooled.name = p.BufferName
		b.low = bytes.Clone(payload[used:])
		return b, err
	}
	next := func() int {
		number, width := binary.Uvarint(payload)
		payload = payload[width:]
		return int(number)
	}
	b.spooled.name = uint64(next())
	for range next() {
		e := &extent{run: run{int64(next()), int64(next())}, serial: uint64(next()), leafBlocks: next(), indexOffset: next(), records: next(), deletions: next()}
		// What was written above a layer is not stored. It is at least what lies there now.
		for _, below := range b.layers() {
			below.coveredBlocks += e.blocks
		}
		b.push(e)
	}
	b.low = bytes.Clone(payload)
	return b, nil
}

// readRoot returns a root whose extents lack their indexes, and whose branches lack their buffers.
func readRoot(dir string) (*root, error) {
	file, err := os.Open(filepath.Join(dir, rootName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, explainMissingRoot(dir)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return nil, err
	}
	frames := frameReader{source: bufio.NewReaderSize(file, 64<<10), leftBytes: info.Size()}
	found, err := frames.next(nil)
	if err != nil {
		return nil, err
	}
	if string(found) != flatFormat && string(found) != layeredFormat {
		return nil, fmt.Errorf("%w: %q", variant.ErrForeignFormat, found)
	}
	r := &root{isFlat: string(found) == flatFormat}
	var header rootHeader
	rest, err := frames.next(&header)
	if err != nil {
		return nil, err
	}
	r.oldest = header.Mark
	r.newest = header.Mark
	r.secret = header.Secret
	r.serial = header.Serial
	if !r.isFlat {
		r.newest = binary.LittleEndian.Uint64(rest)
	}
	for i := range header.Branches + header.Reels {
		payload, err := frames.next(nil)
		if err != nil {
			return nil, err
		}
		b, err := r.decodeBranch(payload)
		if err != nil {
			return nil, err
		}
		if i < header.Branches {
			r.branches = append(r.branches, b)
		} else {
			r.reels = append(r.reels, b.stack[0])
		}
	}
	return r, nil
}

// explainMissingRoot relies on the root file being the first that a new store makes.
func explainMissingRoot(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == nextRootName })
	switch {
	case len(entries) == 0:
		return errNoRoot
	case slices.ContainsFunc(entries, func(entry fs.DirEntry) bool { return entry.Name() == leavesName }):
		return corrupt("there are leaves but no root")
	}
	return fmt.Errorf("%w: the folder holds %q", variant.ErrForeignFormat, entries[0].Name())
}

type frameReader struct {
	source    io.Reader
	leftBytes int64
	position  uint32
	frame     []byte
}

// next decodes the start of the next frame into header, unless that is nil, and returns the rest.
func (f *frameReader) next(header any) ([]byte, error) {
	f.frame = f.frame[:0]
	err := f.extend(frameHeaderBytes)
	if err == nil {
		err = f.extend(int(binary.LittleEndian.Uint32(f.frame[4:])))
	}
	if err != nil {
		return nil, err
	}
	payload, intact := openFrame(f.frame, f.position)
	if !intact {
		return nil, corrupt("frame %d of the root fails its checksum", f.position)
	}
	f.position++
	if header == nil {
		return payload, nil
	}
	used, err := binary.Decode(payload, binary.LittleEndian, header)
	return payload[used:], err
}

func (f *frameReader) extend(length int) error {
	if int64(length) > f.leftBytes {
		return corrupt("the root ends within frame %d", f.position)
	}
	f.leftBytes -= int64(length)
	start := len(f.frame)
	f.frame = slices.Grow(f.frame, length)[:start+length]
	_, err := io.ReadFull(f.source, f.frame[start:])
	return err
}
