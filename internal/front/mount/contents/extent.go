package contents

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"io"

	"ledgerline/meta"
)

const chunkBytes = 64 << 10

// Extent is the bytes of a file from Start up to, but not including, End.
type Extent struct{ Start, End int64 }

// Overlaps reports whether the two have a byte in common.
func (e Extent) Overlaps(other Extent) bool { return e.Start < other.End && other.Start < e.End }

// copyExtent may fail after it has copied a part.
func copyExtent(write func(data []byte, offset int64) (int, error), offset int64, from *Copy, copied Extent) error {
	buffer := make([]byte, min(chunkBytes, max(copied.End-copied.Start, 0)))
	for copied.Start < copied.End {
		chunk := buffer[:min(chunkBytes, copied.End-copied.Start)]
		_, err := from.ReadAt(chunk, copied.Start)
		if err != nil {
			return err
		}
		count, err := write(chunk, offset)
		if err != nil {
			return err
		}
		copied.Start += int64(count)
		offset += int64(count)
	}
	return nil
}

// CheckSame fails with ErrConflict if two copies differ in an extent. It finds zeros beyond the end of one, and in one that is nil.
func CheckSame(a, b *Copy, compared Extent) error {
	for offset := compared.Start; offset < compared.End; offset += chunkBytes {
		length := min(chunkBytes, compared.End-offset)
		inA, errA := readPadded(a, offset, length)
		inB, errB := readPadded(b, offset, length)
		if errA != nil || errB != nil {
			return errors.Join(errA, errB)
		}
		if !bytes.Equal(inA, inB) {
			return ErrConflict
		}
	}
	return nil
}

// Holds reports whether it is known to have some bytes at an offset. It finds zeros beyond its end.
func (c *Copy) Holds(data []byte, offset int64) bool {
	held, err := readPadded(c, offset, int64(len(data)))
	return err == nil && bytes.Equal(held, data)
}

func readPadded(c *Copy, offset, length int64) ([]byte, error) {
	data := make([]byte, length)
	if c == nil {
		return data, nil
	}
	_, err := c.ReadAt(data, offset)
	if err == io.EOF {
		return data, nil
	}
	return data, err
}

// BeginsWith goes by the digest, since the older contents may be gone.
func (c *Copy) BeginsWith(older *meta.Attr) (bool, error) {
	if uint64(c.size) < older.Size {
		return false, nil
	}
	if older.Digest == (meta.Digest{}) {
		err := CheckSame(nil, c, Extent{0, int64(older.Size)})
		if err == ErrConflict {
			return false, nil
		}
		return err == nil, err
	}
	hash := sha256.New()
	_, err := io.Copy(hash, io.NewSectionReader(c, 0, int64(older.Size)))
	return err == nil && meta.Digest(hash.Sum(nil)) == older.Digest, err
}
