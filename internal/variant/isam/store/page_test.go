package store

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"ledgerline/internal/core/record"
)

// awkward returns bytes that often repeat, and that make numbers of every length and form.
func awkward(random *rand.Rand, most int) []byte {
	text := make([]byte, random.IntN(most+1))
	alphabet := [][]byte{{0, 1, 0x7f, 0x80, 0xff}, {0x80, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1, 2}, {0, 1}}[random.IntN(3)]
	for i := range text {
		text[i] = alphabet[random.IntN(len(alphabet))]
	}
	return text
}

func TestAnyValueSurvivesPacking(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	shorter := 0
	for range 200_000 {
		var m model
		m.set(testSchema.Columns, awkward(random, 30))
		value := awkward(random, 30)
		packed := m.pack(nil, value)
		got := m.unpack(nil, packed)
		if !bytes.Equal(got, value) {
			t.Fatalf("%x came back as %x", value, got)
		}
		if len(packed) < len(value) {
			shorter++
		}
	}
	if shorter == 0 {
		t.Error("no value became shorter")
	}
}

func TestRepackingIsPackingAnew(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	repacked := 0
	for range 500_000 {
		var from, to model
		from.set(testSchema.Columns, awkward(random, 40))
		to.set(testSchema.Columns, awkward(random, 40))
		value := awkward(random, 40)
		packed := from.pack(nil, value)
		if !to.canRepack(packed, &from) {
			continue
		}
		repacked++
		got, want := to.repack(nil, packed, &from), to.pack(nil, value)
		if !bytes.Equal(got, want) {
			t.Fatalf("%x was repacked as %x, want %x", value, got, want)
		}
	}
	if repacked < 1000 {
		t.Errorf("only %d values could be repacked", repacked)
	}
}

// Filters are on the disk, so their hash is part of the format. The sum is that of release 0.4.0.
func TestTheFiltersHashHasNotChanged(t *testing.T) {
	const text, want = "a key that is long enough to end at every position of a word", uint64(9027473382771514206)
	var sum uint64
	for length := range len(text) {
		sum += secret(0x123456789abcdef).hash([]byte(text[:length]))
	}
	if sum != want {
		t.Errorf("the hashes sum to %#x, want %#x", sum, want)
	}
}

// These keys repeat their second numbers, and share more than the stems and heads of fences can tell apart.
func TestKeysOfTwoNumbersSurvivePages(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var batch record.Batch
	for range 30_000 {
		key := []byte{"ep"[random.IntN(2)]}
		key = binary.BigEndian.AppendUint64(key, random.Uint64N(3)*random.Uint64N(3000))
		key = binary.BigEndian.AppendUint64(key, random.Uint64N(2))
		key = append(key[:len(key)-random.IntN(10)/9], make([]byte, 12*random.IntN(2))...)
		key = append(key, awkward(random, 10)...)
		if random.IntN(10) == 0 {
			batch.Delete(key)
		} else {
			batch.Put(key, awkward(random, 30))
		}
	}
	batches := []record.Batch{batch.Sorted()}
	tables, err := Open(filled(t, batches), testSchema)
	check(t, err)
	compare(t, tables, batches)
	check(t, tables.Close())
}
