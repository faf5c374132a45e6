// Package frozen reads states that only older rules could make, and that cells and backups still hold.
package frozen

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"ledgerline/internal/core/record"
)

// Records reads testdata/NAME.records. Each line but a comment has a key and a value, in hex.
func Records(t testing.TB, name string) (records record.Batch) {
	t.Helper()
	text, err := os.ReadFile("testdata/" + name + ".records")
	if err != nil {
		t.Fatal(err)
	}
	for line := range strings.Lines(string(text)) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var key, value []byte
		read, err := fmt.Sscanf(line, "%x %x", &key, &value)
		if read == 0 { // a value may be empty
			t.Fatalf("%s has the line %q: %v", name, line, err)
		}
		records.Put(key, value)
	}
	return records
}
