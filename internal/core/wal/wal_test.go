package wal

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"ledgerline/internal/core/disk"
	"ledgerline/internal/core/node"
	"ledgerline/internal/lab/simdisk"
)

const (
	dir = "log"
	// testSegmentBytes holds three or four records.
	testSegmentBytes = 300
)

var errCrashed = errors.New("crashed")

// numbered is record n. All are one size, so that the frames in a reused file
// line up with the old ones, which is when those could pass for new.
func numbered(n int) []byte { return fmt.Appendf(nil, "%-7d %s", n, noise(71)) }

// padded is another record n, which is stored compressed.
func padded(n int) []byte { return fmt.Appendf(nil, "%-80d", n) }

func number(t *testing.T, record []byte) (n int) {
	t.Helper()
	if fmt.Sscan(string(record), &n); !bytes.Equal(record, numbered(n)) && !bytes.Equal(record, padded(n)) {
		t.Fatalf("read a record that was never written: %q", record)
	}
	return n
}

// user appends rising numbers over many instances, and knows which of them it is owed.
type user struct {
	t    *testing.T
	disk *simdisk.Disk
	log  *Log
	last int
	// From the record packsFrom on, unless that is 0, the records are padded.
	packsFrom int
	// held are the records in the log as far as it knows, of which the first
	// trimmed may be gone and the first synced must not be lost.
	held            []entry
	trimmed, synced int
}

type entry struct {
	number int
	at     Location
}

func newUser(t *testing.T) *user { return &user{t: t, disk: simdisk.New(testSegmentBytes)} }

// open demands an unbroken run of the records, with all that are synced and untrimmed.
func (u *user) open() (err error) {
	u.t.Helper()
	var found []entry
	u.log, err = Open(u.disk, dir, func(at Location, record []byte) error {
		found = append(found, entry{number(u.t, record), at})
		return nil
	})
	if err != nil {
		return err
	}
	start := u.synced
	if len(found) > 0 {
		start = slices.Index(u.held, found[0])
	}
	end := start + len(found)
	if start < 0 || start > u.trimmed || end < u.synced || end > len(u.held) || !slices.Equal(found, u.held[start:end]) {
		u.t.Fatalf("found %v of %v, of which %d were trimmed and %d synced", found, u.held, u.trimmed, u.synced)
	}
	u.held, u.synced = u.held[:end], end
	return nil
}

func (u *user) append(count int) error {
	for range count {
		u.last++
		record := numbered(u.last)
		if u.packsFrom != 0 && u.last > u.packsFrom {
			record = padded(u.last)
		}
		at, err := u.log.Append(record[:5], record[5:])
		if err != nil {
			return err
		}
		u.held = append(u.held, entry{u.last, at})
	}
	return nil
}

func (u *user) sync() error {
	err := u.log.Sync()
	if err == nil {
		u.synced = len(u.held)
	}
	return err
}

// trim gives up all but about the last so many synced records.
func (u *user) trim(keep int) error {
	u.trimmed = max(u.trimmed, u.synced-keep)
	return u.log.Trim(u.held[u.trimmed].at.Segment)
}

// work fills and reuses many files, and trims enough at once for some to be removed.
func (u *user) work() error {
	if err := u.open(); err != nil {
		return err
	}
	for _, count := range []int{1, 2, 5, 1, 45, 3, 7, 2} {
		for _, step := range []func() error{
			func() error { return u.append(count) }, u.sync,
			func() error { return u.trim(2) }, func() error { return u.append(2) }, u.log.Write,
		} {
			if err := step(); err != nil {
				return err
			}
		}
	}
	return nil
}

// crashAfter lets so many more operations reach the disk.
func (u *user) crashAfter(operations int) {
	u.disk.Before = func(simdisk.Op, string) error {
		if operations--; operations < 0 {
			return errCrashed
		}
		return nil
	}
}

func must(t *testing.T, errs ...error) {
	t.Helper()
	if err := errors.Join(errs...); err != nil {
		t.Fatal(err)
	}
}

// Each crash is followed by more, some of them in the recovery, and some without
// a power cut, which leave unsynced bytes for the next instance to read.
func TestEveryCrashPoint(t *testing.T) {
	for point, finished := 0, false; !finished; point++ {
		for seed := range uint64(20) {
			u, random := newUser(t), rand.New(rand.NewPCG(seed, uint64(point)))
			u.packsFrom = int(seed % 2 * seed * 4)
			u.crashAfter(point)
			finished = u.work() == nil && (seed == 0 || finished)
			for range 4 {
				if random.IntN(3) > 0 {
					u.disk.CutPower(random)
				}
				u.crashAfter(random.IntN(12))
				if err := u.work(); !errors.Is(err, errCrashed) {
					t.Fatalf("got %v, want a crash", err)
				}
			}
			u.disk.CutPower(random)
			u.disk.Before = nil
			must(t, u.open())
		}
	}
}

func TestFilesAreReused(t *testing.T) {
	u, created := newUser(t), 0
	u.disk.Before = func(op simdisk.Op, _ string) error {
		if op == simdisk.Create {
			created++
		}
		return nil
	}
	const instances = 10
	for range instances {
		must(t, u.open())
		for range 100 {
			must(t, u.append(1), u.sync(), u.trim(4))
		}
	}
	// Each instance takes the trimmed segments for live ones, and so begins on a new file.
	if created > instances+2 {
		t.Errorf("%d files were created for a log of four records", created)
	}
}

func TestSparesAreBounded(t *testing.T) {
	u := newUser(t)
	must(t, u.open(), u.append(200), u.sync(), u.trim(1))
	if names, _ := u.disk.List(dir); len(names) != maxSpares+1 {
		t.Errorf("%d files are left, want the live one and %d spares", len(names), maxSpares)
	}
	must(t, u.open())
}

func TestABurstsFilesAreFreedInSmallSteps(t *testing.T) {
	u := newUser(t)
	must(t, u.open(), u.append(1), u.sync(), u.trim(1), u.append(200), u.sync())
	step := int(u.disk.SegmentBytes() / stepsPerRemoval)
	for range 2 * u.disk.Bytes(dir) / step {
		before := u.disk.Bytes(dir)
		if must(t, u.trim(1)); u.disk.Bytes(dir) < before-step {
			t.Fatalf("one trim freed %d bytes", before-u.disk.Bytes(dir))
		}
	}
	if names, _ := u.disk.List(dir); len(names) != maxSpares+1 {
		t.Errorf("%d files are left, want the live one and %d spares", len(names), maxSpares)
	}
	must(t, u.open())
}

func TestRecordsAreReadBackUntilTrimmed(t *testing.T) {
	u := newUser(t)
	must(t, u.open(), u.append(20), u.sync(), u.trim(10))
	for _, e := range u.held {
		record, err := u.log.Record(e.at)
		if e.at.Segment < u.held[u.trimmed].at.Segment {
			if !errors.Is(err, ErrGone) {
				t.Errorf("trimmed record %d: got %v, want ErrGone", e.number, err)
			}
		} else if err != nil || number(t, record) != e.number || e.at.Size() != len(record) {
			t.Errorf("record %d: got %q, %v", e.number, record, err)
		}
	}
}

func flip(t *testing.T, fs disk.FS, name string, offset int) {
	data, err := disk.ReadFile(fs, name)
	data[offset] ^= 0x10
	must(t, err, disk.Replace(fs, name, data))
}

// Damage to the last segment must look like records never written, and to any
// other like a log trimmed too far.
func TestDamageToAnyByteLeavesAnUnbrokenRun(t *testing.T) {
	u := newUser(t)
	must(t, u.open(), u.append(14), u.sync())
	for i, s := range u.log.segments {
		for offset := range int(s.size) {
			damaged := u.disk.Backup()
			flip(t, damaged, s.name, offset)
			var found []entry
			must(t, Read(damaged, dir, func(at Location, record []byte) error {
				found = append(found, entry{number(t, record), at})
				return nil
			}))
			want := slices.DeleteFunc(slices.Clone(u.held), func(e entry) bool {
				if i < len(u.log.segments)-1 {
					return e.at.Segment <= s.number
				}
				return e.at.Segment == s.number && int(e.at.offset)+frameBytes+e.at.size > offset
			})
			if !slices.Equal(found, want) {
				t.Fatalf("with byte %d of segment %d damaged, found %v, want %v", offset, s.number, found, want)
			}
		}
	}
}

func TestDamageWhileOpenIsNoticed(t *testing.T) {
	u := newUser(t)
	must(t, u.open(), u.append(2), u.sync())
	at := u.held[0].at
	_, err := u.log.last().file.WriteAt([]byte("9"), at.offset+frameBytes)
	must(t, err)
	if record, err := u.log.Record(at); !errors.Is(err, ErrGone) {
		t.Errorf("got %q, %v, want ErrGone", record, err)
	}
}

// A disk may write a block to the wrong place, in the same file or in another.
func TestARecordIsAcceptedOnlyWhereItWasWritten(t *testing.T) {
	const records = 10
	for from := range records {
		for to := range records {
			if from != to {
				u := newUser(t)
				must(t, u.open(), u.append(records), u.sync())
				u.misdirect(u.held[from].at, u.held[to].at)
			}
		}
	}
}

// misdirect copies one record, frame and all, over another, and demands that it is not found there.
func (u *user) misdirect(from, to Location) {
	first := u.log.segments[0].number
	framed := make([]byte, frameBytes+from.size)
	_, err := u.log.segments[from.Segment-first].file.ReadAt(framed, from.offset)
	must(u.t, err)
	_, err = u.log.segments[to.Segment-first].file.WriteAt(framed, to.offset)
	must(u.t, err)

	_, err = u.log.Record(to)
	if !errors.Is(err, ErrGone) {
		u.t.Fatalf("the record of %v is read back at %v, with the error %v", from, to, err)
	}
	must(u.t, Read(u.disk, dir, func(at Location, _ []byte) error {
		if at == to {
			return fmt.Errorf("the record of %v is recovered at %v", from, to)
		}
		return nil
	}))
}

func TestReadChangesNothing(t *testing.T) {
	u := newUser(t)
	must(t, u.work())
	u.crashAfter(0)
	must(t, Read(u.disk, dir, func(Location, []byte) error { return nil }))
}

func TestAnotherVersionIsRefused(t *testing.T) {
	fs := simdisk.New(testSegmentBytes)
	h := header{number: 1}.keyed().append(nil)
	h[len(magic)] = Format + 1
	body := h[:headerBytes-4]
	must(t, disk.Replace(fs, dir+"/0000.log", binary.BigEndian.AppendUint32(body, crc32.Checksum(body, castagnoli))))
	if _, err := Open(fs, dir, nil); !errors.Is(err, node.ErrForeign) || !strings.Contains(err.Error(), "format version") {
		t.Errorf("got %v, want a complaint about the version", err)
	}
}

func TestALogOfTheFirstFormatIsReadAndContinued(t *testing.T) {
	fs := simdisk.New(testSegmentBytes)
	segment, err := hex.DecodeString("4c4c57414c01000000000000000138ffff682123e08a000000000000000096f4d67a000000031d1d066b6f6c64")
	must(t, err, disk.Replace(fs, dir+"/0000.log", segment))
	log, err := Open(fs, dir, func(Location, []byte) error { return nil })
	must(t, err)
	_, err = log.Append([]byte("new"))
	must(t, err, log.Sync())
	var found []string
	must(t, Read(fs, dir, func(_ Location, record []byte) error {
		found = append(found, string(record))
		return nil
	}))
	if !slices.Equal(found, []string{"old", "new"}) {
		t.Errorf("found %q", found)
	}
}

func TestOneLargeRecordDoesNotStayInMemory(t *testing.T) {
	u := newUser(t)
	err := u.open()
	if err == nil {
		_, err = u.log.Append(make([]byte, keptBufferBytes))
	}
	if err = errors.Join(err, u.log.Write()); err != nil {
		t.Fatal(err)
	}
	if kept := cap(u.log.buffer) + cap(u.log.packed); kept > keptBufferBytes {
		t.Errorf("the log keeps %d bytes", kept)
	}
}
