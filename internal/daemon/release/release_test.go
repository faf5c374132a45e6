package release

import (
	"errors"
	"os"
	"strings"
	"testing"

	"ledgerline/meta"
)

func TestAProgramsFileHoldsItsStamp(t *testing.T) {
	path, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	want := Stamp{
		Name:    Name,
		Rules:   Range[meta.Rules]{meta.OldestRules, meta.NewestRules},
		Configs: Range[ConfigVersion]{oldestConfig, newestConfig},
	}
	got, err := Read(file)
	if err != nil || got != want || Own() != want {
		t.Errorf("the file says %v (%v) and the program %v; want %v", got, err, Own(), want)
	}
}

func TestAStampIsFoundAcrossTheEndOfAWindow(t *testing.T) {
	for before := 256<<10 - 2*maxStampBytes; before < 256<<10+maxStampBytes; before++ {
		file := strings.Repeat("x", before) + stamp + strings.Repeat("x", before%3*maxStampBytes)
		got, err := Read(strings.NewReader(file))
		if err != nil || got != Own() {
			t.Fatalf("after %d bytes: %v, %v", before, got, err)
		}
	}
}

func TestAFileThatIsCutShortHasNoStamp(t *testing.T) {
	for size := range len(stamp) {
		got, err := Read(strings.NewReader(stamp[:size]))
		if !errors.Is(err, ErrNoStamp) {
			t.Errorf("%d bytes of a stamp gave %v, %v", size, got, err)
		}
	}
}

func TestRangesAgreeOnTheNewestThatBothHave(t *testing.T) {
	type versions = Range[uint32]
	for _, c := range []struct {
		a, b versions
		want uint32 // 0 for none
	}{
		{versions{3, 3}, versions{3, 3}, 3},
		{versions{3, 3}, versions{3, 4}, 3},
		{versions{3, 4}, versions{4, 5}, 4},
		{versions{3, 4}, versions{3, 4}, 4},
		{versions{3, 4}, versions{5, 6}, 0},
		{versions{3, 4}, versions{9, 3}, 0},
	} {
		for _, pair := range [][2]versions{{c.a, c.b}, {c.b, c.a}} {
			got, ok := pair[0].Agree(pair[1])
			if ok != (c.want != 0) || ok && got != c.want {
				t.Errorf("%v and %v agree on %d (%t); want %d", pair[0], pair[1], got, ok, c.want)
			}
		}
	}
}
