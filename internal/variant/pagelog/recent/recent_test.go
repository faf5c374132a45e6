package recent

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/variant/pagelog/keyed"
	"ledgerline/internal/variant/pagelog/text"
)

// TestFindsOnlyWhatTheStoreHas goes many times round the ring, and past the end of the positions that a slot can hold.
// Some records are changed between being read and being added.
func TestFindsOnlyWhatTheStoreHas(t *testing.T) {
	const turns = 40_000
	random := rand.New(rand.NewPCG(1, 1))
	mixer := keyed.NewMixer()
	c := New(mixer, 4*chunkBytes)
	c.head = 1<<(64-tagBits) - 10*chunkBytes
	stored := map[string]string{}
	var values text.Arena
	found := 0
	for turn := range turns {
		key := fmt.Sprint("e", random.IntN(2000))
		sought := []Record{{Hash: mixer.Key(key), Key: key}}
		c.Find(sought, &values)
		if sought[0].Found && sought[0].Value != stored[key] {
			t.Fatalf("%s has %q, want %q", key, sought[0].Value, stored[key])
		}
		if sought[0].Found {
			found++
		}
		epoch := c.Epoch()
		sought[0].Value = stored[key]
		if random.IntN(3) == 0 {
			stored[key] = strings.Repeat(fmt.Sprintf("%05d", turn), 30*random.IntN(5))
			var changes record.Batch
			changes.Add(record.Change{Key: []byte(key), Value: []byte(stored[key]), Deleted: stored[key] == ""})
			c.Follow(changes)
		}
		c.Add(sought, epoch)
	}
	if found < turns/10 {
		t.Fatalf("only %d of %d were found", found, turns)
	}
}

// A plan may find an old record after Follow has begun a new epoch, and before it has come to that record.
func TestRenewingUndoesNoChange(t *testing.T) {
	for _, changed := range []string{"new", strings.Repeat("long", maxEntryBytes)} {
		mixer := keyed.NewMixer()
		c := New(mixer, 4*chunkBytes)
		with := func(value string) []Record { return []Record{{Hash: mixer.Key("e"), Key: "e", Value: value}} }
		c.Add(with("old"), c.Epoch())
		c.head += c.ringBytes / 2
		renewed, after := with(""), with("")
		c.Find(renewed, new(text.Arena))
		c.revise(with(changed))
		c.Add(renewed, c.Epoch())
		c.Find(after, new(text.Arena))
		if !renewed[0].Old || after[0].Found && after[0].Value != changed {
			t.Errorf("after renewing %+v, the cache has %+v", renewed[0], after[0])
		}
	}
}
