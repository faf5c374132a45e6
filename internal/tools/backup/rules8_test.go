package backup

import (
	"strings"
	"testing"

	"ledgerline/meta"
)

// Without these, undelete would expose private files after an import, and vaults would lock expired ones again.
func TestAnImportKeepsWhatRules8Record(t *testing.T) {
	cell := soundState()
	cell.alter(vault, func(n *node) { n.opened = 12345 })
	cell[pairKey(gaugeTable, meta.GaugeSwept, 0, "")] = string(encoder{}.int(3))
	cell[pairKey(gaugeTable, meta.GaugeSwitched, 0, "")] = string(encoder{}.int(1_800_000_000e9))
	cell[pairKey(gaugeTable, meta.GaugeSwitchedAt, 0, "")] = string(encoder{}.int(7))
	report := cell.check(t)
	if report.Problems > 0 {
		t.Fatal(strings.Join(report.Listed, "\n"))
	}
	_, restored := importOf(t, testJob(t), []state{cell})
	for _, kind := range []uint64{meta.GaugeSwept, meta.GaugeSwitched, meta.GaugeSwitchedAt} {
		key := pairKey(gaugeTable, kind, 0, "")
		if restored[0][key] != cell[key] {
			t.Errorf("gauge %d was % x, and is % x", kind, cell[key], restored[0][key])
		}
	}
	var opened int64
	restored[0].alter(vault, func(n *node) { opened = n.opened })
	if opened != 12345 {
		t.Errorf("the directory was opened at 12345, and now at %d", opened)
	}

	cell.alter(deposit, func(n *node) { n.opened = 1 })
	if cell.check(t).Problems == 0 {
		t.Error("a file with the part opened passes")
	}
}
