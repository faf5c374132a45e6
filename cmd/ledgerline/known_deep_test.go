//go:build known

package main

import (
	"io"
	"testing"

	"ledgerline/meta"
)

func TestAHoldMovesNothing(t *testing.T) {
	_, c, s := startWithSession(t)
	letters := sinkTree(t, s, 0o755)
	err := runLine(t, io.Discard, "hold -r case /a")
	if must(c.Do(t.Context(), &meta.Request{Op: meta.OpStat, At: letters.Inode})).Attr.Parent != letters.Parent {
		t.Errorf("the hold (%.200v) moved a directory for good", err)
	}
}

func TestAHoldReachesADeepTreeInAPrivateDirectory(t *testing.T) {
	_, _, s := startWithSession(t)
	sinkTree(t, s, 0o700)
	err := runLine(t, io.Discard, "hold -r case /a")
	if err != nil {
		t.Errorf("the tree could not be held: %.200v", err)
	}
}
