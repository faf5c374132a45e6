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

// format names the layout of both files. It is the first frame of the root file in every version.
const format = "ledgerline bolt 3"

var errNoRoot = errors.New("the store has not been created")

// A root is the whole tree at one moment, but for the extents. Its file is frames, each salted with its
// position: the format, a rootHeader, for each branch a placement followed by the low key, and for each reel a placement.
type root struct {
	mark     uint64
	secret   [2]uint64
	serial   uint64
	branches []savedBranch
	reels    []*extent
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

// appendPlacement is binary.Append, without the reflection.
func appendPlacement(dst []byte, e *extent, bufferName uint64) []byte {
	if e == nil {
		e = &extent{}
	}
	for _, number := range [...]uint64{uint64(e.start), e.serial, bufferName} {
		dst = binary.LittleEndian.AppendUint64(dst, number)
	}
	for _, number := range [...]int{int(e.blocks), e.leafBlocks, e.records} {
		dst = binary.LittleEndian.AppendUint32(dst, uint32(number))
	}
	return dst
}

func (p *placement) extent() *extent {
	if p.Blocks == 0 {
		return nil
	}
	return &extent{run: run{p.Start, int64(p.Blocks)}, serial: p.Serial, leafBlocks: int(p.LeafBlocks), records: int(p.Records)}
}

func newRoot() *root {
	var secret [16]byte
	rand.Read(secret[:])
	return &root{
		secret:   [2]uint64{binary.LittleEndian.Uint64(secret[:]), binary.LittleEndian.Uint64(secret[8:])},
		branches: []savedBranch{{}},
	}
}

func (r *root) write(w io.Writer) error {
	header := rootHeader{r.mark, r.serial, uint64(len(r.branches)), uint64(len(r.reels)), r.secret}
	payload, err := binary.Append(nil, binary.LittleEndian, header)
	if err != nil {
		return err
	}
	frames := appendFrame(nil, 0, []byte(format))
	frames = appendFrame(frames, 1, payload)
	for i, b := range r.branches {
		payload = append(appendPlacement(payload[:0], b.extent, b.spooled.name), b.low...)
		frames = appendFrame(frames, uint32(2+i), payload)
	}
	for i, reel := range r.reels {
		payload = appendPlacement(payload[:0], reel, 0)
		frames = appendFrame(frames, uint32(2+len(r.branches)+i), payload)
	}
	_, err = w.Write(frames)
	return err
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
	if string(found) != format {
		return nil, fmt.Errorf("%w: %q", variant.ErrForeignFormat, found)
	}
	var header rootHeader
	_, err = frames.next(&header)
	if err != nil {
		return nil, err
	}
	r := &root{mark: header.Mark, secret: header.Secret, serial: header.Serial}
	for i := range header.Branches + header.Reels {
		var p placement
		low, err := frames.next(&p)
		if err != nil {
			return nil, err
		}
		if i < header.Branches {
			r.branches = append(r.branches, savedBranch{bytes.Clone(low), contents{extent: p.extent()}, spooling{name: p.BufferName}})
		} else {
			r.reels = append(r.reels, p.extent())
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
