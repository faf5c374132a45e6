// Package api is the public gRPC API of a gateway, generated from
// ledgerline.proto and status.proto, with the packing of a Pipeline's frames and
// their bare form without gRPC. Go programs will find package client easier.
package api

import "encoding/binary"

// The limits of a frame of requests. A frame of replies may be larger by one reply.
const (
	MaxFrameItems = 4096
	MaxFrameBytes = 256 << 10
)

// RecallTag is the tag of an item that answers no request, and comes only on a pipeline that has been granted a cache lease.
// It holds the code CACHED and a meta.NumberList of directories, whose leases a writer is waiting for.
const RecallTag = 1<<64 - 1

// CellsHeader is in the header of a Pipeline. It has a value for each of the
// cluster's cells, in order: its name and its gateways' addresses, with spaces
// between them.
const CellsHeader = "ledgerline-cells"

// AppendItem appends a tagged request or reply to the items of a frame.
func AppendItem(items []byte, tag uint64, body []byte) []byte {
	items = binary.AppendUvarint(items, tag)
	items = binary.AppendUvarint(items, uint64(len(body)))
	return append(items, body...)
}

// CutItem splits the first item from the items of a frame, without copying.
// It reports false if they do not begin with a whole item.
func CutItem(items []byte) (tag uint64, body, rest []byte, ok bool) {
	tag, n := binary.Uvarint(items)
	if n <= 0 {
		return 0, nil, nil, false
	}
	items = items[n:]
	size, n := binary.Uvarint(items)
	if n <= 0 || size > uint64(len(items)-n) {
		return 0, nil, nil, false
	}
	items = items[n:]
	return tag, items[:size], items[size:], true
}
