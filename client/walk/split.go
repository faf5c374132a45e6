package walk

import (
	"slices"

	"ledgerline/meta"
)

// A directory's next page can be asked for only once the last name of this one is known, which would hold a directory of millions to
// one page a round. But a listing can begin after any name at all. So a walk guesses where later pages begin, and lists the ranges
// between its guesses at once. A bad guess costs only time: the ranges always cover all names, and each is listed to its end.
const (
	// splitEntries is the size from which a directory is split, and splitRanges into how many ranges at a time.
	splitEntries = 8000
	splitRanges  = 8
	// rangePages is how many pages a range should have. Part of its last is listed in vain.
	rangePages = 6
	// guessDigits is how many bytes of a name a guess goes by.
	guessDigits = 7
)

// guessBounds returns rising names after a page's last, which would lie rangePages apart if later names were as dense as its own.
// It reads names as numbers, whose digits are the bytes that the page has where its names first differ.
func guessBounds(entries []*Entry) (bounds []string) {
	first, last := entries[0].Name, entries[len(entries)-1].Name
	differ := 0
	for differ < len(first) && differ < len(last) && first[differ] == last[differ] {
		differ++
	}
	var digits []byte
	for _, e := range entries {
		digits = append(digits, e.Name[min(differ, len(e.Name)):min(differ+4, len(e.Name))]...)
	}
	slices.Sort(digits)
	digits = slices.Compact(digits)
	start := differ // the digits before it take what is carried
	for start > max(differ+3-guessDigits, 0) && slices.Contains(digits, last[start-1]) {
		start--
	}
	base, length := uint64(len(digits)), differ+3-start
	number := func(name string) (n uint64) {
		for i := start; i < start+length; i++ {
			digit := 0
			if i < len(name) {
				digit, _ = slices.BinarySearch(digits, name[i])
			}
			n = n*base + min(uint64(digit), base-1)
		}
		return n
	}
	if base < 2 || number(last) <= number(first) {
		return nil
	}
	stride := (number(last) - number(first)) * rangePages
	for n := number(last) + stride; len(bounds) < splitRanges; n += stride {
		spelt, rest := make([]byte, length), n
		for i := length - 1; i >= 0; i-- {
			spelt[i], rest = digits[rest%base], rest/base
		}
		bound := last[:start] + string(spelt)
		if rest > 0 || bound <= last || len(bound) > meta.MaxName {
			break
		}
		bounds = append(bounds, bound)
	}
	return bounds
}

// follow links in the pages that come after one which has just been listed, and returns the last of them, if any.
// Its range goes on if more is set. The last range is split, and one that proves too long, but only while most that is listed is of use.
func (p *Page) follow(more bool) (last *Page) {
	if !more {
		return nil
	}
	var bounds []string
	if (p.until == "" || p.inRange > rangePages) && p.Dir.Attr.Size >= splitEntries && p.waste.Load() <= 0 {
		bounds = slices.DeleteFunc(guessBounds(p.Entries), func(bound string) bool { return p.until != "" && bound >= p.until })
	}
	after, rest := p.Entries[len(p.Entries)-1].Name, p.next
	last = p
	for _, until := range append(bounds, p.until) {
		last.next = &Page{Dir: p.Dir, After: after, until: until, waste: p.waste, ready: make(chan struct{})}
		last, after = last.next, until
	}
	last.next = rest
	if len(bounds) == 0 {
		last.inRange = p.inRange + 1
	} else if p.until != "" {
		last.inRange = rangePages + 1 // what is left of a long range may be long too
	}
	return last
}
