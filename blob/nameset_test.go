package blob

import (
	"fmt"
	"testing"
)

func TestANameSetHasAllThatItWasGivenAndNoMore(t *testing.T) {
	const names = 20_000
	HoldInMemory(t, 100)
	var s nameSet
	defer s.close()
	for i := range names {
		s.add(fmt.Sprint(2 * i))
		s.add(fmt.Sprint(i / 2 * 2))
	}
	for i := range 2 * names {
		if s.has(fmt.Sprint(i)) != (i%2 == 0) {
			t.Fatalf("it is wrong about %d", i)
		}
	}
	if len(s.first) > 100 || len(s.tables) > 5 {
		t.Errorf("it has %d names in memory, and %d tables", len(s.first), len(s.tables))
	}
}
