package link

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"ledgerline/internal/core/node"
	"ledgerline/internal/core/wire"
)

// In the new protocol a checksum comes before each message. A program that took one
// protocol's frame for the other's would lose its link at the first message.
func init() {
	last := protocols[len(protocols)-1]
	protocols = []protocol{last, {version: last.version + 1, appendFrame: appendCheckedFrame, decode: decodeChecked}}
}

func appendCheckedFrame(dst []byte, m *wire.Message) ([]byte, error) {
	plain, err := appendFrame(nil, m)
	if err != nil {
		return nil, err
	}
	body := plain[headerBytes:]
	dst = binary.BigEndian.AppendUint32(dst, uint32(crc32.Size+len(body)))
	dst = binary.BigEndian.AppendUint32(dst, crc32.ChecksumIEEE(body))
	return append(dst, body...), nil
}

func decodeChecked(frame []byte, from *node.Peer, to node.Kind, recent *recentReplies) (queued, error) {
	if len(frame) < crc32.Size || binary.BigEndian.Uint32(frame) != crc32.ChecksumIEEE(frame[crc32.Size:]) {
		return queued{}, errors.New("a frame fails its checksum")
	}
	return decode(frame[crc32.Size:], from, to, recent)
}
