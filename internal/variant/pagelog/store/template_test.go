package store

import (
	"strings"
	"testing"
)

// FuzzPacking checks that any value comes back whole, under any template.
func FuzzPacking(f *testing.F) {
	const node = "\x01\x09\x80\x80\x01\x00\xa4\x03\x07\x07\x90\x4e\xff\xff\xff\xff\xff\xff\xff\xff\xff\x01\x00\x00a digest"
	f.Add(node, node)
	f.Add(node, strings.Repeat("\x02", 11))
	f.Add(strings.Repeat("\x02", 11), node)
	f.Add(node, "\x00\x05")
	f.Add(node, "\x81\x00"+node)
	f.Add(node, strings.Repeat("\xff", 40))
	f.Fuzz(func(t *testing.T, pattern, value string) {
		rest, ok := new(template).read(pattern)
		if !ok {
			return
		}
		var numbers unpacker
		numbers.reset(pattern[:len(pattern)-len(rest)])
		packed := numbers.appendPacked(nil, value)
		got := string(numbers.appendUnpacked(nil, string(packed)))
		if got != value {
			t.Fatalf("%q came back as %q", value, got)
		}
	})
}
