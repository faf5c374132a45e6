package pebble

import (
	"bytes"
	"math/rand/v2"
	"testing"
)

// The host may store altered records, and the audit must get them back as they were.
func TestAnyValueSurvivesPacking(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	pieces := []string{"\x00", "\x00", "\x01", "\x01\xa4\x03", "\x00\x00\x01", "\x80", "\xff\x7f"}
	for range 200_000 {
		var value []byte
		for range random.IntN(16) {
			value = append(value, pieces[random.IntN(len(pieces))]...)
		}
		table := "dix"[random.IntN(3)]
		if got := appendUnpacked(nil, table, appendPacked(nil, table, value)); !bytes.Equal(got, value) {
			t.Fatalf("table %c: %x came back as %x", table, value, got)
		}
	}
}
