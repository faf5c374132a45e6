package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/text"
)

// journal is a file of the changes that may not be in pages yet. A frame is its length in four bytes with their checksum, and then
// some changes with theirs. A change is the length of its key, that of its value plus one or 0 for a deletion, and then
// both as differences from the change before it in the frame. What follows the listed frames may be left from an older journal.
type journal struct {
	number fileNumber
	file   Appender
	bytes  int64
	frame  []byte
}

const (
	frameHeaderBytes = 4 + checksumBytes
	// A frame ends once it has frameBytes, which bounds the memory that writing and replaying take.
	frameBytes = pieceBytes
	// So much of a key and of a value is compared with the one before. The names and digests that follow seldom agree.
	comparedKeyBytes   = 16
	comparedValueBytes = 24
)

func (j *journal) append(batch record.Batch) error {
	for len(batch) > 0 {
		j.frame = append(j.frame[:0], make([]byte, frameHeaderBytes)...)
		var last record.Change
		for len(batch) > 0 && len(j.frame) < frameBytes {
			change, rest, _ := batch.Next()
			j.frame = appendChange(j.frame, change, last)
			last = change
			batch = rest
		}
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

func appendChange(dst []byte, change, last record.Change) []byte {
	form := uint64(len(change.Value)) + 1
	if change.Deleted {
		form = 0
	}
	dst = text.AppendUint(text.AppendUint(dst, uint64(len(change.Key))), form)
	dst = appendDifference(dst, change.Key, last.Key, comparedKeyBytes)
	return appendDifference(dst, change.Value, last.Value, comparedValueBytes)
}

// appendDifference writes for each eight compared bytes a mask of those that differ, and those. The rest follows whole.
func appendDifference(dst, next, last []byte, most int) []byte {
	compared := min(len(next), len(last), most)
	maskAt := 0
	for i, b := range next[:compared] {
		if i%8 == 0 {
			maskAt = len(dst)
			dst = append(dst, 0)
		}
		if b != last[i] {
			dst[maskAt] |= 1 << (i % 8)
			dst = append(dst, b)
		}
	}
	return append(dst, next[compared:]...)
}

// takeDifference undoes appendDifference for a string of some length, and overwrites the last one with it.
func takeDifference(fields *text.Fields, length uint64, last []byte, most int) []byte {
	compared := min(length, uint64(min(len(last), most)))
	var mask byte
	for i := range compared {
		if i%8 == 0 {
			mask = fields.Byte()
		}
		if mask>>(i%8)&1 != 0 {
			last[i] = fields.Byte()
		}
	}
	return append(last[:compared], fields.Take(length-compared)...)
}

func changesIn(frame text.Fields) (changes record.Batch) {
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

func (j *journal) close() error { return errors.Join(j.file.Sync(), j.file.Close()) }

// replay visits the changes in the listed part of a journal, as sorted batches.
func replay(disk Disk, listed extent, visit func(record.Batch) error) error {
	name := listed.file.name(journalSuffix)
	file, err := disk.Open(name)
	if err != nil {
		return expected(name, err)
	}
	defer file.Close()
	for offset := listed.start; offset < listed.end; {
		length, err := readSealed(file, name, 4)
		if err != nil {
			return err
		}
		part, err := readSealed(file, name, int(binary.LittleEndian.Uint32(length)))
		if err != nil {
			return err
		}
		offset += frameHeaderBytes + int64(len(part)) + checksumBytes
		unread := changesIn(text.Fields(text.Of(part)))
		for length := sortedBytes(unread); length > 0; length = sortedBytes(unread) {
			err = visit(unread[:length])
			if err != nil {
				return err
			}
			unread = unread[length:]
		}
	}
	return nil
}

// sortedBytes returns the length of the whole changes at the start of a batch whose keys ascend.
func sortedBytes(changes record.Batch) (length int) {
	var last []byte
	for {
		change, rest, ok := changes[length:].Next()
		if !ok || bytes.Compare(change.Key, last) <= 0 {
			return length
		}
		last = change.Key
		length = len(changes) - len(rest)
	}
}

func readSealed(file io.Reader, name string, length int) ([]byte, error) {
	sealed := make([]byte, length+checksumBytes)
	_, err := io.ReadFull(file, sealed)
	if err != nil {
		return nil, expected(name, err)
	}
	contents, ok := verified(sealed)
	if !ok {
		return nil, corrupt(name, "has a wrong checksum")
	}
	return contents, nil
}
