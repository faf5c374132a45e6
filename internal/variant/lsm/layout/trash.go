package layout

import (
	"encoding/binary"

	"ledgerline/meta"
)

// Gauge names a gauge (§20).
type Gauge struct{ Kind, Number uint64 }

// Used returns the gauge of a user's room.
func Used(uid uint32) Gauge { return Gauge{meta.GaugeUsed, uint64(uid)} }

// Key returns the key of the gauge's record.
func (g Gauge) Key() Key { return Gauges.Pair(g.Kind, g.Number) }

// ParseGauge reads a gauge. One that has no record is 0.
func ParseGauge(value []byte) int64 {
	in := Reader{value}
	return in.Int()
}

// EncodeGauge returns a gauge's record, or nil if it is to have none.
func EncodeGauge(figure int64) []byte {
	if figure == 0 {
		return nil
	}
	return NewWriter(binary.MaxVarintLen64).Int(figure)
}

// Footprint returns the room that the inode takes.
func (n *Node) Footprint() uint64 {
	footprint := meta.RoomUnit*max(n.Links, 1) + n.LargeBytes
	if n.Type == meta.TypeSymlink {
		footprint += n.Size
	}
	return footprint
}

// TrashKey returns the key of a trash record. Its minor number is the deadline, so that the whole table is one family, and a scan goes from one deadline to the next.
func TrashKey(deadline uint64, at Place, version uint64) Key {
	var buffer [MaxKeyBytes]byte
	rest := Writer(binary.BigEndian.AppendUint64(buffer[:0], at.Directory)).RawString(at.Name).Byte(0)
	return TrashFrom(deadline).WithName(string(binary.BigEndian.AppendUint64(rest, version)))
}

// TrashFrom returns a key that is below those of a deadline, and above all earlier ones.
func TrashFrom(deadline uint64) Key { return Trash.Pair(0, deadline) }

// TrashPlace returns the place in the key of a trash record.
func TrashPlace(key Key) Place {
	const numberBytes = 8
	return Place{binary.BigEndian.Uint64([]byte(key.Name()[:numberBytes])), key.Name()[numberBytes : len(key.Name())-1-numberBytes]}
}

// Trashed is the front of a trash record, which a node follows.
type Trashed struct {
	Kind    meta.TrashKind
	Account uint64
	UID     uint32
	Time    int64
	Caller  string
}

// ParseTrashed reads a trash record.
func ParseTrashed(value []byte) (Trashed, Node) {
	in := Reader{value}
	front := Trashed{meta.TrashKind(in.Byte()), in.Uint(), uint32(in.Uint()), in.Int(), string(in.Bytes())}
	return front, ParseNode(in.Rest)
}

// Encode returns the record.
func (t Trashed) Encode(node *Node) []byte {
	const usualFixedBytes = 16
	out := NewWriter(usualFixedBytes + len(t.Caller) + node.usualBytes())
	return node.appendTo(out.Byte(byte(t.Kind)).Uint(t.Account).Uint(uint64(t.UID)).Int(t.Time).String(t.Caller))
}
