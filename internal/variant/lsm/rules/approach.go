package rules

import (
	"cmp"
	"runtime"

	"ledgerline/internal/variant/lsm/layout"
	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/meta"
)

// Approach follows the paths of the first txn.Lookahead of some calls side by side, for the transactions that will guess them.
func Approach(pin txn.Pin, calls []meta.Call, txOf func(int) *txn.Tx) {
	calls = calls[:min(len(calls), txn.Lookahead)]
	var sum uint64
	for i := range calls {
		sum += layout.GlimpseAll(calls[i].Path) + layout.GlimpseAll(calls[i].ToPath)
	}
	runtime.KeepAlive(sum)
	paths := make([]txn.Path, 0, 2*txn.Lookahead)
	for i := range calls {
		call := &calls[i]
		leading, last := cutLast(call.Path)
		switch {
		case last != "":
			paths = append(paths, txOf(i).FirstPath(cmp.Or(call.At, meta.Root), leading, last))
		case call.HintAt != 0:
			paths = append(paths, txOf(i).FirstPath(call.HintAt, "", call.HintName))
		}
		if call.ToPath != "" {
			leading, last = cutLast(call.ToPath)
			paths = append(paths, txOf(i).SecondPath(cmp.Or(call.ToAt, meta.Root), leading, last))
		}
	}
	pin.ApproachPaths(paths)
}
