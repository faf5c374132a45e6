package backup

import (
	"testing"

	"ledgerline/internal/core/forward"
	"ledgerline/meta"
)

func TestAPinnedStrayDoesNotTakeTheNameOfALockedVolume(t *testing.T) {
	stray := &top{cell: 0, node: node{pins: 1}}
	for _, locked := range []node{{anchor: anchor{governanceSecond: 1}}, {pins: 1}, {isVault: true}, {Attr: meta.Attr{RetainUntil: 1}}} {
		volume := &top{cell: 1, node: locked}
		if (tangle{entries: []*top{stray, volume}, reached: volume}).winner() != volume {
			t.Errorf("the stray takes the name of %+v", locked)
		}
	}
}

func TestAVolumeKeepsItsNameThoughItsForwardWasOnceLinked(t *testing.T) {
	const name = "deeds"
	first, entry := rootWith(name, "forward", 0), keyOf(entryTable, meta.Root, name)
	linked := decodeNode([]byte(first[entry]))
	linked.links = 1
	first[keyOf(sharedTable, topInode, "")] = string(linked.encode())
	first[entry] = numbers(0, topInode)
	_, restored := importOf(t, testJob(t), []state{first, rootWith(name, "volume", 1)})
	if restored[1][keyOf(directoryTable, meta.Root, name)] == "" || restored[0][entry] != first[entry] {
		t.Error("the volume was renamed, or its forward replaced")
	}
}

func TestToMendOneNameOfAForwardChangesNoOther(t *testing.T) {
	for _, kind := range []string{"forward", "astray"} {
		first := rootWith("deeds", kind, 0)
		linked, root := decodeNode([]byte(first[keyOf(entryTable, meta.Root, "deeds")])), decodeNode([]byte(first[keyOf(directoryTable, 0, "")]))
		linked.links, root.Size = 2, 2
		first[keyOf(sharedTable, topInode, "")], first[keyOf(directoryTable, 0, "")] = string(linked.encode()), string(root.encode())
		homes := map[string]int{"deeds": 1, "twin": 2}
		for name := range homes {
			first[keyOf(entryTable, meta.Root, name)] = numbers(0, topInode)
			first[pairKey(backlinkTable, topInode, meta.Root, name)] = ""
		}
		for _, twin := range []string{"volume", "vault"} {
			_, restored := importOf(t, testJob(t), []state{first, rootWith("deeds", "volume", 1), rootWith("twin", twin, 2)})
			for name, home := range homes {
				value := restored[0][keyOf(entryTable, meta.Root, name)]
				if isStub([]byte(value)) {
					value = restored[0][keyOf(sharedTable, topInode, "")]
				}
				if to, _, _ := forward.Parse(decodeNode([]byte(value)).Text); to != home {
					t.Errorf("%s, %s: /%s leads to cell %d", kind, twin, name, to)
				}
			}
			reports, _ := importOf(t, testJob(t), restored)
			for _, r := range reports {
				if r.Problems > 0 || r.Strays.Count > 0 {
					t.Errorf("%s, %s: the import leaves %q and %v", kind, twin, r.Listed, r.Strays)
				}
			}
		}
	}
}
