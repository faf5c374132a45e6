package format

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/meta"
)

// sample has two cells with so many records each, of a size.
func sample(t testing.TB, records, valueBytes int) []byte {
	var file bytes.Buffer
	w := NewWriter(&file)
	for cell := range 2 {
		w.Begin(Cell{Name: fmt.Sprint("cell-", cell), Checkpoint: 7})
		for i := range records {
			w.Put(fmt.Appendf(nil, "i%06d", i), make([]byte, valueBytes))
		}
	}
	if digest, err := w.End(); err != nil || digest != fmt.Sprintf("%x", sha256.Sum256(file.Bytes())) {
		t.Fatalf("the digest is %s (%v), which is not the file's", digest, err)
	}
	return file.Bytes()
}

func refused(data []byte) bool {
	_, err := Read(bytes.NewReader(data), func(*Cell, record.Batch) error { return nil })
	return errors.Is(err, ErrDamaged)
}

func TestRoundTripOverManyFrames(t *testing.T) {
	data, counts, frames := sample(t, 150, 64<<10), map[string]int{}, 0
	digest, err := Read(bytes.NewReader(data), func(cell *Cell, records record.Batch) error {
		counts[cell.Name] += len(slices.Collect(records.All()))
		frames++
		return nil
	})
	if err != nil || digest != fmt.Sprintf("%x", sha256.Sum256(data)) || counts["cell-0"] != 150 || counts["cell-1"] != 150 || frames != 6 {
		t.Errorf("read %v in %d frames, with digest %s: %v", counts, frames, digest, err)
	}
}

func TestEveryTruncationAndFlippedBitIsRefused(t *testing.T) {
	data := sample(t, 3, 2)
	if refused(data) || !refused(append(slices.Clone(data), 0)) {
		t.Fatal("the sample must pass, and only without anything after it")
	}
	for i := range data {
		if !refused(data[:i]) {
			t.Errorf("accepted the first %d bytes", i)
		}
		for bit := range 8 {
			altered := slices.Clone(data)
			if altered[i] ^= 1 << bit; !refused(altered) {
				t.Errorf("accepted a change to bit %d of byte %d", bit, i)
			}
		}
	}
}

// seal gives frames the right checksums. Each is its kind, a byte of length, and its body.
func seal(frames []byte) []byte {
	var file bytes.Buffer
	for w := NewWriter(&file); len(frames) >= 2; {
		end := min(2+int(frames[1]), len(frames))
		w.frame(frames[0], frames[2:end])
		frames = frames[end:]
	}
	return file.Bytes()
}

const (
	cell, end        = "C\x02{}", "E\x00"
	recordA, recordB = "R\x03\x01\x01a", "R\x03\x01\x01b"
)

func TestSoundChecksumsExcuseNothing(t *testing.T) {
	if refused(seal([]byte(cell + recordA + recordB + end))) {
		t.Fatal("refused a sound file")
	}
	for what, frames := range map[string]string{
		"no cell":           end,
		"an empty cell":     cell + cell + recordA + end,
		"records first":     recordA + end,
		"keys out of order": cell + recordB + recordA + end,
		"a deletion":        cell + "R\x03\x01\x00a" + end,
		"a torn record":     cell + "R\x03\x09\x01a" + end,
		"an unknown frame":  cell + recordA + "X\x00" + end,
	} {
		if !refused(seal([]byte(frames))) {
			t.Errorf("accepted %s", what)
		}
	}
	later := binary.BigEndian.AppendUint32([]byte(magic), Version+1)
	if _, err := Read(bytes.NewReader(later), nil); err == nil || !bytes.Contains([]byte(err.Error()), []byte("version 2")) {
		t.Errorf("a later version: %v", err)
	}
}

// FuzzRead tries each input as a file, and as frames with right checksums, which no fuzzer could find.
func FuzzRead(f *testing.F) {
	f.Add(sample(f, 2, 1))
	f.Add([]byte(cell + recordA + recordB + cell + recordA + end))
	f.Fuzz(func(t *testing.T, input []byte) {
		for _, data := range [][]byte{input, seal(input)} {
			cells := map[*Cell]record.Batch{}
			_, err := Read(bytes.NewReader(data), func(cell *Cell, records record.Batch) error {
				cells[cell] = append(cells[cell], records...)
				return cells[cell].Check()
			})
			foreign := errors.Is(err, ErrForeign) && namesALaterRelease(data)
			if err != nil && !foreign && !errors.Is(err, ErrDamaged) || err == nil && len(cells) == 0 {
				t.Errorf("%d cells: %v", len(cells), err)
			}
		}
	})
}

// namesALaterRelease reports whether a file is headed with another version, or describes a cell with later rules.
func namesALaterRelease(data []byte) bool {
	if !bytes.HasPrefix(data, seal(nil)) {
		return bytes.HasPrefix(data, []byte(magic))
	}
	for i := range data {
		var described Cell
		err := json.NewDecoder(bytes.NewReader(data[i:])).Decode(&described)
		if err == nil && described.Rules > meta.NewestRules {
			return true
		}
	}
	return false
}

func TestABackupForALaterReleaseIsNotCalledDamaged(t *testing.T) {
	write := func(version uint32, rules meta.Rules) io.Reader {
		file := new(bytes.Buffer)
		w := &Writer{to: file, sum: sha256.New()}
		w.write(binary.BigEndian.AppendUint32([]byte(magic), version))
		w.Begin(Cell{Rules: rules})
		w.Put([]byte("key"), nil)
		w.End()
		return file
	}
	visit := func(*Cell, record.Batch) error { return nil }
	if _, err := Read(write(Version, meta.NewestRules), visit); err != nil {
		t.Fatal(err)
	}
	for what, file := range map[string]io.Reader{"format": write(Version+1, meta.NewestRules), "rules": write(Version, meta.NewestRules+1)} {
		if _, err := Read(file, visit); !errors.Is(err, ErrForeign) || errors.Is(err, ErrDamaged) {
			t.Errorf("later %s: %v", what, err)
		}
	}
}
