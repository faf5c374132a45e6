package store

import (
	"encoding/binary"
	"io"
	"math/bits"
	"slices"

	"github.com/klauspost/compress/s2"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/text"
)

// journal is a file of changes that may not be in pages yet. A frame is its length in four bytes with their checksum, and then
// its contents with theirs. What follows the listed frames may be left from an older journal.
//
// The contents are a zero, which is no key's length, the place that the log of pages had reached, and a batch compressed with S2.
// Every page from that place on has these changes, or later ones that may be in no journal. In a frame that an eager store
// has left they are changes: the length of the key, that of the value plus one or 0 for a deletion, and then both as differences from the change before.
type journal struct {
	number fileNumber
	file   Appender
	// It has so many bytes, of which syncedBytes are durable.
	bytes, syncedBytes int64
	frame, compressed  []byte
}

const (
	frameHeaderBytes = 4 + checksumBytes
	// A frame holds about frameBytes, which bounds the memory that writing and replaying take.
	frameBytes = 512 << 10
	// So much of a key and of a value is compared with the one before. The names and digests that follow seldom agree.
	comparedKeyBytes   = 16
	comparedValueBytes = 24
)

func (j *journal) append(batch record.Batch, logEnd position) error {
	for len(batch) > 0 {
		j.frame = append(j.frame[:0], make([]byte, frameHeaderBytes)...)
		batch = j.addCompressed(batch, logEnd)
		appendChecksum(binary.LittleEndian.AppendUint32(j.frame[:0], uint32(len(j.frame)-frameHeaderBytes)), 0)
		j.frame = appendChecksum(j.frame, frameHeaderBytes)
		_, err := j.file.Write(j.frame)
		if err != nil {
			return err
		}
		j.bytes += int64(len(j.frame))
	}
	return nil
}

// addCompressed fills the frame, and returns the changes that are left.
func (j *journal) addCompressed(batch record.Batch, logEnd position) record.Batch {
	taken := len(batch)
	if taken > 2*frameBytes {
		for taken = 0; taken < frameBytes; {
			taken += len(firstChange(batch[taken:]))
		}
	}
	j.compressed = s2.Encode(j.compressed[:cap(j.compressed)], batch[:taken])
	j.frame = text.AppendInt(text.AppendUint(append(j.frame, 0), uint64(logEnd.file)), logEnd.offset)
	j.frame = append(j.frame, j.compressed...)
	return batch[taken:]
}

// takeDifference reads a string of some length, and overwrites the last one with it. Each eight compared bytes
// are written as a mask of those that differ, and those. The rest follows whole.
func takeDifference(fields *text.Fields, length uint64, last []byte, most int) []byte {
	compared := min(length, uint64(min(len(last), most)))
	for word := 0; word < int(compared); word += 8 {
		mask := fields.Byte()
		for _, b := range text.Bytes(fields.Take(uint64(bits.OnesCount8(mask)))) {
			last[word+bits.TrailingZeros8(mask)] = b
			mask &= mask - 1
		}
	}
	return append(last[:compared], fields.Take(length-compared)...)
}

// decodeFrame returns a frame's changes, and the place that it names or else the zero position.
func decodeFrame(room record.Batch, contents text.Fields) (changes record.Batch, logEnd position, err error) {
	if contents[0] != 0 {
		return appendChangesIn(room[:0], contents), position{}, nil
	}
	contents.Byte()
	logEnd = position{fileNumber(contents.Uint()), contents.Int()}
	changes, err = s2.Decode(room[:cap(room)], text.Bytes(string(contents)))
	return changes, logEnd, err
}

func appendChangesIn(changes record.Batch, frame text.Fields) record.Batch {
	var change record.Change
	for frame != "" {
		keyBytes := frame.Uint()
		form := frame.Uint()
		change.Deleted = form == 0
		change.Key = takeDifference(&frame, keyBytes, change.Key, comparedKeyBytes)
		change.Value = takeDifference(&frame, max(form, 1)-1, change.Value, comparedValueBytes)
		changes.Add(change)
	}
	return changes
}

func (j *journal) sync() error {
	if j.syncedBytes == j.bytes {
		return nil
	}
	j.syncedBytes = j.bytes
	return j.file.Sync()
}

func (j *journal) extent() extent { return extent{file: j.number, end: j.bytes} }

// frameReader reads the listed part of a journal.
type frameReader struct {
	file io.Reader
	name string
	at   position
}

// next returns a frame with its checksum, which is left for the caller to check.
func (r *frameReader) next(room []byte) ([]byte, error) {
	var header [frameHeaderBytes]byte
	_, err := io.ReadFull(r.file, header[:])
	if err != nil {
		return nil, expected(r.name, err)
	}
	length, ok := verified(header[:])
	if !ok {
		return nil, corrupt(r.name, "has a wrong checksum")
	}
	bytes := int(binary.LittleEndian.Uint32(length)) + checksumBytes
	sealed := slices.Grow(room[:0], bytes)[:bytes]
	_, err = io.ReadFull(r.file, sealed)
	r.at.offset += int64(frameHeaderBytes + bytes)
	return sealed, expected(r.name, err)
}
