package walk

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"ledgerline/meta"
)

// Each round here lists every page that is known, as a walk with room for them all would.
func TestALargeDirectoryIsListedWholeInFewRounds(t *testing.T) {
	const count, perPage = 100_000, 400
	random := rand.New(rand.NewPCG(3, 4))
	anyByte := func() byte { return byte(random.IntN(255) + 1) }
	for kind, c := range map[string]struct {
		name       func(i int) string
		mostRounds int
	}{
		"padded numbers": {func(i int) string { return fmt.Sprintf("IMG_%08d.tiff", i) }, 40},
		"plain numbers":  {func(i int) string { return fmt.Sprint(i) }, 40},
		"hexadecimal":    {func(int) string { return fmt.Sprintf("scan-%016x", random.Uint64()) }, 40},
		"any bytes":      {func(int) string { return string([]byte{anyByte(), anyByte(), anyByte()}) }, 40},
		// These two defeat the guesses, and must be no slower than without them.
		"dates":        {func(i int) string { return fmt.Sprintf("%d-%02d-%02d_%d", 1900+i/1000, i%12+1, i%28+1, i) }, count / perPage},
		"far clusters": {func(i int) string { return fmt.Sprintf("%08x/%0240d", uint32(i/450)*2654435761, i) }, count / perPage},
	} {
		names := make([]string, count)
		for i := range names {
			names[i] = c.name(i)
		}
		slices.Sort(names)
		names = slices.Compact(names)
		first := &Page{Dir: &Entry{Attr: meta.Attr{Size: count}}, waste: new(atomic.Int64)}
		listed, rounds, sent := map[*Page]bool{}, 0, 0
		for ; ; rounds++ {
			var wanted []*Page
			for page := first; page != nil; page = page.next {
				if !listed[page] {
					wanted = append(wanted, page)
				}
			}
			if len(wanted) == 0 {
				break
			}
			for _, page := range wanted {
				from, _ := slices.BinarySearch(names, page.After+"\x00")
				reply := meta.Reply{More: from+perPage < len(names)}
				var entries []meta.Entry
				for _, name := range names[from:min(from+perPage, len(names))] {
					entries = append(entries, meta.Entry{Name: name})
				}
				reply.Page = meta.PageOf(entries)
				page.follow(page.fill(&reply))
				listed[page], sent = true, sent+len(entries)
			}
		}
		var got []string
		for page := first; page != nil; page = page.next {
			for _, e := range page.Entries {
				got = append(got, e.Name)
			}
		}
		t.Logf("%s: %d rounds, and %d entries sent", kind, rounds, sent)
		if !slices.Equal(got, names) || rounds > c.mostRounds || sent > count*9/4 {
			t.Errorf("%s: %d of %d names came, in %d rounds, of %d that were sent", kind, len(got), len(names), rounds, sent)
		}
	}
}
