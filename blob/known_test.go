//go:build known

package blob_test

import (
	"os"
	"path/filepath"
	"testing"

	"ledgerline/blob"
)

// The operator moves away the blob that the refusal names, and puts it back when the store has been set.
func TestAForgottenBlobThatIsPutBackIsSpared(t *testing.T) {
	where := t.TempDir()
	a := newArchive(t, where)
	forgotten := a.putForgotten(100)
	a.refusesToCollect(blob.ErrOtherLife, forgotten, "before the cell has come so far")
	inside, outside := filepath.Join(where, forgotten.Locator), filepath.Join(t.TempDir(), "blob")
	must(0, os.Rename(inside, outside))
	must(0, a.assign(where))
	a.drawNumbers("/", 100)
	must(0, os.Rename(outside, inside))

	_, refusal := a.Collect(t.Context(), a.client, false)
	_, err := os.Stat(inside)
	if err != nil {
		t.Errorf("the collection (%v) removed a blob that was known to be forgotten: %v", refusal, err)
	}
}
