package rules

import (
	"strings"
	"testing"
)

func TestTheLastSlashIsFoundAnywhere(t *testing.T) {
	for before := range 70 {
		for after := range 70 {
			for _, middle := range []string{"", "/", "//", "/a/"} {
				path := strings.Repeat("b", before) + middle + strings.Repeat("c", after)
				if afterLastSlash(path) != strings.LastIndexByte(path, '/')+1 {
					t.Fatalf("%q: %d", path, afterLastSlash(path))
				}
			}
		}
	}
}
