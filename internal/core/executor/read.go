package executor

import (
	"bytes"
	"sync"

	"ledgerline/internal/core/variant"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

const (
	// A batch's reads get another goroutine for every readsPerThread.
	readsPerThread = 40
	readThreads    = 6
)

var replyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// read returns the replies to one bundle, each led by its length.
func read(view variant.View, calls []meta.Call, plan variant.Plan) (replies []byte, err error) {
	buffer := replyBuffers.Get().(*[]byte)
	defer replyBuffers.Put(buffer)
	packed := (*buffer)[:0]
	for i := range calls {
		// The length is not known yet, so it gets three bytes whatever it needs.
		start := len(packed)
		packed = append(packed, 0, 0, 0)
		if start >= wire.MaxReadReplyBytes && calls[i].Op.IsBulky() {
			packed = append(packed, byte(meta.Overloaded))
		} else {
			packed, err = view.Read(&calls[i], plan, i, packed)
		}
		if err != nil {
			return nil, err
		}
		size := len(packed) - start - 3
		packed[start] = byte(size) | 0x80
		packed[start+1] = byte(size>>7) | 0x80
		packed[start+2] = byte(size >> 14)
	}
	*buffer = packed
	return bytes.Clone(packed), nil
}
