// Package wal is an append-only log of checksummed records, behind the
// monitor's Raft log and an executor's journal and kept checkpoints.
//
// The log is a run of numbered segments, stored in files that are reused
// instead of deleted: syncing an overwrite does not wait for the file system's
// own journal, where it would queue behind every storage engine on the disk.
//
// A reused file is full of bytes that clients chose. They cannot pass for records,
// because each segment's checksums are keyed by a secret salt, which is drawn after
// those bytes were written and is kept nowhere but in the segment's header.
//
// Damage never yields a wrong record. At the end of the log it looks like
// records that were never written, and elsewhere like a log trimmed too far.
// Its user must be able to live with the first, and must notice the second. The
// files before such a gap are left as they are until the user next trims.
package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"path"
	"slices"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
)

// Spare files beyond maxSpares are removed, but a step at each trim. A disk that
// is told of freed blocks keeps every sync waiting, a millisecond for each megabyte.
const (
	maxSpares        = 8
	stepsPerRemoval  = 16
	maxRemovedAtOnce = 64
)

// ShrinkPause is the time to leave between two calls of Shrink. Trims alone are too far apart.
func ShrinkPause(surplus int) node.Ticks {
	// Every hurryFiles surplus files add the usual pace once more, since a long wait for a trim leaves any number of
	// them. Steps are still leastTicks apart, so that freeing takes no more than a tenth of the disk's time.
	const usualTicks, leastTicks, hurryFiles = node.Tenth, node.Tenth / 10, 8
	return max(leastTicks, usualTicks/node.Ticks(1+surplus/hurryFiles))
}

// stepsPerFilling is in how many steps a new file is filled with zeros, ahead of its records.
const stepsPerFilling = 32

// keptBufferBytes is more than the usual writes need. One large checkpoint would otherwise cost twice its size for good.
const keptBufferBytes = 32 << 20

// Location is where a record lies.
type Location struct {
	Segment uint64
	offset  int64
	// size is that of the record as it is stored.
	size, length int
}

// Size is the length of the record.
func (l Location) Size() int { return l.length }

// Log is an open log, for one goroutine at a time. After an error it is dead.
type Log struct {
	fs  disk.FS
	dir string
	// segments are the live ones and spares the trimmed, both oldest first.
	segments []*segment
	spares   []*segment
	// unread counts the oldest segments, of which only the headers have been read.
	unread int
	// buffer holds the last segment's bytes that are not yet written.
	buffer []byte
	// trimmed is set by the first Trim. Until then a spare may hold records that
	// are still needed, and that only damage has cut off from the rest.
	trimmed bool
	// checked is the index of the segment that checkNames last looked at.
	checked int
	syncs   int
	// packed is room to compress a record in.
	packed []byte
	// failure is that of a write or a sync. No later sync would make up for it.
	failure error
}

// Open reads the log in dir, calls visit for each record, and readies the log
// for appending. The record is valid only during the call.
func Open(fs disk.FS, dir string, visit func(Location, []byte) error) (*Log, error) {
	return OpenRecent(fs, dir, math.MaxInt, visit)
}

// OpenRecent is Open for a log that may be too long to read at once. It visits
// only the records of so many of the newest segments, and leaves the rest to ReadOlder.
func OpenRecent(fs disk.FS, dir string, segments int, visit func(Location, []byte) error) (*Log, error) {
	l := &Log{fs: fs, dir: dir}
	tail, err := l.load(segments, visit)
	if err == nil {
		err = l.releaseTail()
	}
	// What has been read counts as durable from now on. It may be only in the page
	// cache, where a failed sync leaves pages that no sync writes unless they are written
	// again. Earlier segments were synced before the last one began. Nothing is ever
	// appended after a tail that may be torn.
	if err == nil {
		l.buffer = tail
		err = l.startSegment()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("opening log %s: %w", dir, err), l.Close())
	}
	l.buffer = slices.Clone(l.buffer) // it would keep the whole tail in memory
	return l, nil
}

// Read calls visit for each record of the log in dir, and changes nothing.
func Read(fs disk.FS, dir string, visit func(Location, []byte) error) error {
	l := &Log{fs: fs, dir: dir}
	_, err := l.load(math.MaxInt, visit)
	return errors.Join(err, l.Close())
}

// FirstSegment is the oldest that the log has. It is 1 unless the log was trimmed or damaged.
func (l *Log) FirstSegment() uint64 { return l.segments[0].number }

// Append adds a record made of the parts. It is durable after Sync.
func (l *Log) Append(parts ...[]byte) (Location, error) {
	if l.last().size >= l.fs.SegmentBytes() || l.outgrowsRoom(parts) {
		if err := l.startSegment(); err != nil {
			return Location{}, err
		}
	}
	s, start := l.last(), len(l.buffer)
	l.buffer = append(l.buffer, make([]byte, frameBytes)...)
	for _, part := range parts {
		l.buffer = append(l.buffer, part...)
	}
	length := len(l.buffer) - start - frameBytes
	l.pack(start + frameBytes)
	record := l.buffer[start+frameBytes:]
	s.applyMask(s.size, record)
	binary.BigEndian.PutUint32(l.buffer[start:], uint32(len(record)))
	binary.BigEndian.PutUint32(l.buffer[start+4:], s.checksum(s.size, record))
	at := Location{Segment: s.number, offset: s.size, size: len(record), length: length}
	s.size += int64(frameBytes + len(record))
	return at, nil
}

// Write hands the appended records to the operating system.
func (l *Log) Write() error {
	if l.failure != nil || len(l.buffer) == 0 {
		return l.failure
	}
	s := l.last()
	start := s.size - int64(len(l.buffer))
	l.buffer = append(l.buffer, make([]byte, l.zerosAhead(s))...)
	_, l.failure = s.file.WriteAt(l.buffer, start)
	s.filled = max(s.filled, start+int64(len(l.buffer)))
	l.buffer = l.buffer[:0]
	if cap(l.buffer)+cap(l.packed) > keptBufferBytes {
		l.buffer, l.packed = nil, nil
	}
	return l.failure
}

// zerosAhead is how many zeros should follow the buffer. A sync that makes a file longer takes twice as long
// as one that overwrites, so a file grows in steps. They are no larger than the file, which a log that is
// opened again and again keeps small, and are not worth their bytes to a log of large records.
func (l *Log) zerosAhead(s *segment) int64 {
	step := l.fs.SegmentBytes() / stepsPerFilling
	if s.size <= s.filled || int64(len(l.buffer)) > step/4 {
		return 0
	}
	return max(0, min(step, s.size, l.fs.SegmentBytes()-s.size))
}

// Sync makes the appended records durable.
func (l *Log) Sync() error {
	if err := l.Write(); err != nil {
		return err
	}
	l.failure = cmp.Or(l.last().file.Sync(), l.checkNames())
	l.syncs++
	if l.syncs%syncsPerHold == 0 {
		l.hold()
	}
	return l.failure
}

// checksPerSync bounds what a long log adds to a sync.
const checksPerSync = 4

// checkNames looks at the older segments in turn. If one has been deleted, the log must vouch for nothing more.
func (l *Log) checkNames() error {
	older := l.segments[:len(l.segments)-1]
	for range min(len(older), checksPerSync) {
		l.checked = (l.checked + 1) % len(older)
		err := older[l.checked].file.CheckName()
		if err != nil {
			return err
		}
	}
	return nil
}

// ErrGone is the error for a record that has been trimmed or damaged.
var ErrGone = errors.New("wal: the record is gone")

// Record reads back a record that has been written.
func (l *Log) Record(at Location) ([]byte, error) {
	first := l.segments[0].number
	if at.Segment < first {
		return nil, ErrGone
	}
	s := l.segments[at.Segment-first]
	framed := make([]byte, frameBytes+at.size)
	if _, err := s.file.ReadAt(framed, at.offset); err != nil {
		return nil, errors.Join(ErrGone, err)
	}
	stored, ok := s.unframe(at.offset, framed)
	if !ok {
		return nil, ErrGone
	}
	return s.decode(at.offset, stored)
}

// Trim gives up the segments before the given one. Their records may be seen
// again by the next Open.
func (l *Log) Trim(before uint64) error {
	for len(l.segments) > 1 && l.segments[0].number < before {
		l.spares = append(l.spares, l.segments[0])
		l.segments = l.segments[1:]
		l.unread = max(l.unread-1, 0)
	}
	if l.trimmed {
		return l.Shrink()
	}
	// Each Open adds a file, so even a log that is never open for long must not keep them.
	l.trimmed = true
	for range min(l.Surplus(), maxRemovedAtOnce) {
		if err := l.removeSpare(); err != nil {
			return err
		}
	}
	return nil
}

// Surplus is the number of files that Shrink has yet to remove.
func (l *Log) Surplus() int {
	if !l.trimmed {
		return 0
	}
	return max(0, len(l.spares)-maxSpares)
}

// Shrink takes one step in removing the spare files that are too many. Every Trim does too.
func (l *Log) Shrink() error {
	if l.Surplus() == 0 {
		return nil
	}
	size, err := l.spares[0].file.Size()
	if err != nil {
		return err
	}
	if size -= l.fs.SegmentBytes() / stepsPerRemoval; size > 0 {
		l.spares[0].held = false
		return l.spares[0].file.Truncate(size)
	}
	return l.removeSpare()
}

func (l *Log) removeSpare() error {
	oldest := l.spares[0]
	l.spares = l.spares[1:]
	return errors.Join(oldest.file.Close(), l.fs.Remove(oldest.name))
}

// Close releases the files, without syncing.
func (l *Log) Close() (err error) {
	for _, s := range slices.Concat(l.spares, l.segments) {
		err = errors.Join(err, s.file.Close())
	}
	return err
}

func (l *Log) last() *segment { return l.segments[len(l.segments)-1] }

func (l *Log) startSegment() error {
	next := header{number: 1, salt: l.fs.Salt()}
	if len(l.segments) > 0 {
		if err := l.Sync(); err != nil {
			return err
		}
		next.number, next.previousSize = l.last().number+1, l.last().size
	}
	if next.number == 0 {
		return errors.New("the segments' numbers have run out")
	}
	s, err := l.takeFile()
	if err != nil {
		return err
	}
	if s.filled, err = s.file.Size(); err != nil {
		return errors.Join(err, s.file.Close())
	}
	s.header, s.size = next.inFormat(Format), headerBytes
	l.segments = append(l.segments, s)
	l.buffer = s.header.append(l.buffer)
	l.hold()
	return nil
}

func (l *Log) takeFile() (*segment, error) {
	if i := l.reusable(); i >= 0 {
		s := l.spares[i]
		l.spares = slices.Delete(l.spares, i, i+1)
		return s, nil
	}
	return l.newFile()
}

func (l *Log) newFile() (*segment, error) {
	taken := map[string]bool{}
	for _, s := range slices.Concat(l.spares, l.segments) {
		taken[s.name] = true
	}
	for slot := 0; ; slot++ {
		name := path.Join(l.dir, fmt.Sprintf("%04d.log", slot))
		if !taken[name] {
			file, err := l.fs.Open(name)
			return &segment{name: name, file: file}, err
		}
	}
}

// reusable returns the index of the spare to use next, or -1.
func (l *Log) reusable() int {
	switch held := l.heldSpare(); {
	case held >= 0:
		return held
	case !l.trimmed:
		return slices.IndexFunc(l.spares, func(s *segment) bool { return s.empty })
	case l.Surplus() > 0:
		// The oldest is left to Shrink, which would otherwise never finish with any file of a busy log.
		return 1
	}
	return min(len(l.spares)-1, 0)
}
