package intake

import (
	"crypto/rand"
	"testing"

	"ledgerline/meta"
)

// drawing is a recorder with real entropy.
type drawing struct{ recorder }

func (*drawing) Random(p []byte) { rand.Read(p) }

func TestOnlyTheGatewayThatSealedABookmarkOpensIt(t *testing.T) {
	own, other := New(new(drawing), 0), New(new(drawing), 0)
	position := meta.TrashKey{Deadline: 1, Place: meta.Place{Directory: 2, Name: "secret"}, Version: 3}
	bookmark := own.sealBookmark(position, 7)
	got, isOurs := own.openBookmark(bookmark, 7)
	if !isOurs || got != position {
		t.Errorf("it opened as %+v (%t)", got, isOurs)
	}
	if own.sealBookmark(position, 7) == bookmark {
		t.Error("a nonce was used twice")
	}
	_, atAnother := other.openBookmark(bookmark, 7)
	_, aboutAnother := own.openBookmark(bookmark, 8)
	if atAnother || aboutAnother {
		t.Errorf("it opened at another gateway: %t; for another inode: %t", atAnother, aboutAnother)
	}
	for length := range len(bookmark) {
		_, isOurs = own.openBookmark(bookmark[:length], 7)
		if isOurs {
			t.Errorf("its first %d characters opened", length)
		}
	}
}
