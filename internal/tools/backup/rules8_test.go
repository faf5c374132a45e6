package backup

import (
	"crypto/sha256"
	"maps"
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

func TestAnImportKeepsTheAuditLog(t *testing.T) {
	cell := soundState()
	head := sha256.Sum256([]byte("page"))
	records := state{
		string(numberedKey(pageTable, 5)): "page",
		string(rune(auditTable)):          string(encoder{byte(meta.AuditOpens)}.uint(100, 5, 6).int(0).rest(string(head[:]))),
	}
	maps.Copy(cell, records)
	if report := cell.check(t); report.Problems > 0 {
		t.Fatal(strings.Join(report.Listed, "\n"))
	}
	_, restored := importOf(t, testJob(t), []state{cell})
	for key, value := range records {
		if restored[0][key] != value || !isCopied(key[0]) {
			t.Errorf("the record %q becomes %q", key, restored[0][key])
		}
	}
	cell[string(numberedKey(pageTable, 5))] = "another"
	if cell.check(t).Problems == 0 {
		t.Error("a page that does not give the head passes")
	}
}
