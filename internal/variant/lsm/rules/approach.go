package rules

import (
	"cmp"

	"ledgerline/internal/variant/lsm/txn"
	"ledgerline/internal/variant/lsm/warm"
	"ledgerline/meta"
)

// Approach follows the paths of the first txn.Lookahead of some calls side by side, for the transactions that will guess them.
func Approach(pin txn.Pin, calls []meta.Call, paths *txn.Paths) {
	calls = calls[:min(len(calls), txn.Lookahead)]
	for i := range calls {
		warm.Text(calls[i].Path)
		warm.Text(calls[i].ToPath)
	}
	paths.Reset()
	for i := range calls {
		call := &calls[i]
		leading, last := cutLast(call.Path)
		switch {
		case last != "":
			paths.Add(i, 0, cmp.Or(call.At, meta.Root), leading, last)
		case call.HintAt != 0:
			paths.Add(i, 0, call.HintAt, "", call.HintName)
		}
		if call.ToPath != "" {
			leading, last = cutLast(call.ToPath)
			paths.Add(i, 1, cmp.Or(call.ToAt, meta.Root), leading, last)
		}
	}
	paths.Approach(pin)
}
