package warden

import "testing"

func TestWhenADiskIsShortOfSpace(t *testing.T) {
	const mb, gb = 1 << 20, 1 << 30
	for name, c := range map[string]struct {
		free, total, own, other uint64
		short                   bool
	}{
		"a large disk that others have nearly filled": {2 * gb, 4000 * gb, gb, gb, false},
		"a small disk that is half empty":             {100 * mb, 200 * mb, 10 * mb, 10 * mb, false},
		"a small store on a full disk":                {400 * mb, 100 * gb, mb, mb, true},
		"a large store, before confinement ends it":   {7 * gb, 300 * gb, 100 * gb, 150 * gb, true},
		"a disk that a liar has filled":               {300 * mb, 5 * gb, 100 * mb, 4 * gb, false},
	} {
		taken := usage{c.own, hogged(map[string]uint64{"own": c.own, "other": c.other}, "own")}
		if short := taken.isShort(c.free, c.total); short != c.short {
			t.Errorf("%s: short is %v", name, short)
		}
	}
}
