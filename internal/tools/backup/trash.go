package backup

import (
	"bytes"
	"strings"

	"ledgerline/meta"
)

// trashed is what the package needs of a trash record's value (spec/SPEC.md §20).
type trashed struct {
	kind meta.TrashKind
	node []byte
}

func (d *decoder) trashed() trashed {
	kind := meta.TrashKind(d.byte())
	skipNumbers(d, 3)
	d.bytes()
	return trashed{kind, d.take(uint64(len(d.left)))}
}

func (t *tree) fileTrashed(key, value *decoder) (sound bool) {
	key.be64()
	directory := key.be64()
	name, version, _ := strings.Cut(key.rest(), "\x00")
	record := value.trashed()
	n := decodeNode(record.node)
	if !bytes.Equal(n.encode(), record.node) || !n.inRange() {
		return false
	}
	if record.kind == meta.Destroyed {
		t.note(n.Inode, destroyedFact, record.node)
	}
	hasPlace := directory == 0 && name == "" || directory != 0 && fitName(name)
	isKnown := record.kind >= meta.Unlinked && record.kind <= meta.OverwrittenAgain
	// The globals come before the trash.
	return hasPlace && isKnown && version == string(encoder{}.be64(n.Version)) && (n.Version < t.base || t.base == 0)
}

func isSoundGauge(kind, _ uint64, value int64) bool {
	setting := meta.Request{Op: meta.OpSetGauge, Mode: uint32(kind), Size: uint64(value)}
	isSetting := kind >= meta.GaugeSpan && kind <= meta.GaugeTrashLimit
	return value != 0 && kind >= meta.GaugeUsed && kind <= meta.GaugeSwitchedAt && (!isSetting || setting.Check() == nil)
}
