package backup

import (
	"testing"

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
