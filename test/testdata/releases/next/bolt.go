package bolt

import (
	"encoding/binary"
	"sync/atomic"

	"ledgerline/meta"
)

// The old manifest is its version and then numbers of variable length. In the new
// one each of those numbers has eight bytes.
const nextFormatVersion = formatVersion + 1

// mayConvert is the process's, which has one store.
var mayConvert atomic.Bool

// Switched implements variant.Converter. The next manifest to be written converts the store.
func (*store) Switched(rules meta.Rules) error {
	if rules >= meta.Rules2 {
		mayConvert.Store(true)
	}
	return nil
}

func sealManifest(old []byte) []byte {
	if !mayConvert.Load() {
		return withChecksum(old)
	}
	converted := []byte{nextFormatVersion}
	for rest := old[1:]; len(rest) > 0; {
		number, size := binary.Uvarint(rest)
		converted = binary.BigEndian.AppendUint64(converted, number)
		rest = rest[size:]
	}
	return withChecksum(converted)
}

// unsealManifest returns a manifest of either format in the old one.
func unsealManifest(sealed []byte) ([]byte, bool) {
	value, ok := checked(sealed)
	if !ok || len(value) == 0 || value[0] != nextFormatVersion {
		return value, ok
	}
	mayConvert.Store(true)
	old := []byte{formatVersion}
	for rest := value[1:]; len(rest) > 0; rest = rest[8:] {
		old = binary.AppendUvarint(old, binary.BigEndian.Uint64(rest))
	}
	return old, true
}
