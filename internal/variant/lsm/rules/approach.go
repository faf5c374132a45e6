package rules

import (
	"cmp"
	"runtime"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

// Approach loads what guessing the first txn.Lookahead of some calls will need to find their subjects.
func Approach(pin txn.Pin, calls []meta.Call) {
	calls = calls[:min(len(calls), txn.Lookahead)]
	var sum uint64
	for i := range calls {
		sum += layout.GlimpseAll(calls[i].Path)
	}
	runtime.KeepAlive(sum)
	paths := make([]txn.Path, 0, txn.Lookahead)
	for i := range calls {
		call := &calls[i]
		leading, last := cutLast(call.Path)
		switch {
		case last != "":
			paths = append(paths, txn.Path{Directory: cmp.Or(call.At, meta.Root), Leading: leading, Last: last})
		case call.HintAt != 0:
			paths = append(paths, txn.Path{Directory: call.HintAt, Last: call.HintName})
		}
	}
	pin.ApproachPaths(paths)
}
