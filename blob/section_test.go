package blob_test

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"testing"

	"ledgerline/blob"
	"ledgerline/meta"
)

func (a *archive) section(file *meta.Attr, offset, length int) (string, error) {
	reader, err := a.Section(a.Context(), file, int64(offset), int64(length))
	if err != nil {
		return "", err
	}
	defer reader.Close()
	got, err := io.ReadAll(reader)
	return string(got), err
}

func TestASectionGivesItsRangeAndNoDamagedByte(t *testing.T) {
	eachBackend(t, func(t *testing.T, where string) {
		a, large := newArchive(t, where), largeText(1)
		for name, text := range map[string]string{"small": large[:100], "without hashes": large[:mebibyte+1], "large": large} {
			file, size := a.write(name, text), len(text)
			for _, r := range [][2]int{{0, size}, {1, size - 2}, {size / 2, 10}, {size - 1, 1}, {size, 0}} {
				got, err := a.section(file, r[0], r[1])
				if err != nil || got != text[r[0]:][:r[1]] {
					t.Errorf("%s: %v gave %d other bytes, and %v", name, r, len(got), err)
				}
			}
			_, err := a.section(file, 1, size)
			if !errors.Is(err, meta.Invalid) {
				t.Errorf("%s: a range beyond the end gave %v", name, err)
			}
			damaged := bytes.Clone(a.Stored(t.Context(), blobName(file)))
			damaged[size-1]++
			a.Overwrite(t.Context(), blobName(file), damaged)
			got, err := a.section(file, 0, size)
			if !errors.Is(err, blob.ErrCorrupt) && !errors.Is(err, blob.ErrPiece) || !strings.HasPrefix(text, got) {
				t.Errorf("%s: a damaged blob gave %d bytes, and %v", name, len(got), err)
			}
		}
	})
}

func TestACertificateThatAllowsRootsGivesThem(t *testing.T) {
	a, text := newArchive(t, t.TempDir()), largeText(2)
	front := a.as(meta.Caller{Name: "front", GivesRoots: true, User: meta.User{UID: 7, GID: 7}})
	a.readsByRanges(front.write("f", text), text)
}
