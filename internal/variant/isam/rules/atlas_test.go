package rules

import (
	"strconv"
	"testing"
)

func TestAtlasRefusesWhatAWriteHasOutdated(t *testing.T) {
	a := newAtlas(0)
	at := place{1, "d"}
	own := traits{inode: 7}
	a.add(at, own, nil, 1)
	a.disturb(own.inode, at, 2)
	// A plan that began before the write is still running.
	a.add(at, own, nil, 1)
	if e, _ := a.at(at, 2); e != nil || a.numbered(own.inode, 2) != nil {
		t.Fatal("the atlas has the directory as it was before the write")
	}
	a.add(at, own, nil, 2)
	if e, _ := a.at(at, 2); e == nil || a.numbered(own.inode, 2) == nil {
		t.Fatal("the atlas has refused a plan that saw the write")
	}
	if e, _ := a.at(at, 1); e != nil || a.numbered(own.inode, 1) != nil {
		t.Fatal("an earlier view sees the write")
	}
}

// The conformance suite has too few directories to grow the index, or to go round the ring of sheets.
func TestAtlasForgetsItsOldestEntries(t *testing.T) {
	const directories, lately = 200_000, 2000
	a := newAtlas(1 << 20)
	placeOf := func(inode uint64) place { return place{inode / 10, strconv.FormatUint(inode, 10)} }
	for inode := range uint64(directories) {
		a.add(placeOf(inode), traits{inode: inode}, nil, 1)
	}
	kept := 0
	for inode := range uint64(directories) {
		e, _ := a.at(placeOf(inode), 1)
		if e != nil && (e.inode() != inode || inode < directories/2) {
			t.Fatalf("the place of directory %d has %d", inode, e.inode())
		}
		if e != nil && inode >= directories-lately {
			kept++
		}
	}
	if kept < lately*9/10 {
		t.Fatalf("the atlas has %d of the last %d", kept, lately)
	}
}
