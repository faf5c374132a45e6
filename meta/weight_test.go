package meta

import (
	"strings"
	"testing"
)

func TestWeight(t *testing.T) {
	deepest := strings.Repeat("/", MaxPath)
	for _, c := range []struct {
		request Request
		want    Weight
	}{
		{Request{Op: OpStat, Path: strings.Repeat("/a", 15), Limit: MaxList}, 1},
		{Request{Op: OpRename, Path: strings.Repeat("/a", 15), ToPath: "/b"}, 2},
		{Request{Op: OpSetXattr, Value: strings.Repeat("v", MaxXattrValue)}, 65},
		{Request{Op: OpList, Limit: 100}, 14},
		{Request{Op: OpChanges}, 70},
		{Request{Op: OpListXattr}, 8},
		{Request{Op: OpPlaces}, 8},
		{Request{Op: OpMoves, Limit: 15}, 1},
		{Request{Op: OpMoves}, 63},
		{Request{Op: OpAcquire}, 1},
		{Request{Op: OpGetLease, Space: Flock}, 8},
		{Request{Op: OpStat, Flags: Heavy}, HeavyWeight},
		{Request{Op: OpRevoke}, HeavyWeight},
		{Request{Op: OpPin}, HeavyWeight},
	} {
		if got := c.request.Weight(); got != c.want {
			t.Errorf("%v weighs %d, want %d", c.request.Op, got, c.want)
		}
	}
	largest := Request{Op: OpList, Path: deepest, ToPath: deepest, Value: strings.Repeat("v", MaxXattrValue)}
	if got := largest.Weight(); got > HeavyWeight {
		t.Errorf("a light request weighs %d, which is more than a heavy one", got)
	}
}
