package client

import (
	"bytes"
	"context"
	"errors"
	"testing"
	"time"

	"ledgerline/api"
	"ledgerline/meta"
)

// Whatever a gateway sends, every call ends exactly once. A write that was sent and
// has no reply of its own in the stream is never said to have had no effect.
func FuzzGatewayFrames(f *testing.F) {
	const calls = 3
	replies := api.AppendItem(api.AppendItem(nil, 1, meta.OK.Reply()), 2, meta.OutcomeUnknown.Reply())
	f.Add(api.AppendBare(api.AppendBare(nil, api.KindProbe, nil), api.KindItems, replies))
	f.Add(api.AppendBare(nil, api.KindCutOff, api.AppendItem(replies, 1, nil)))
	f.Add(api.AppendBare(nil, api.KindCells, []byte("cell-0 a:1 b:2\n")))
	f.Fuzz(func(t *testing.T, stream []byte) {
		c := newCell(&Client{patience: time.Hour}, 0, gatewaysAt(make([]string, 1)))
		c.client.known.Store(&[]*cell{c})
		// It seems to have a sender already, and is not the cell's link, so no goroutine starts.
		l := &link{frames: api.BareReader{From: bytes.NewReader(stream), MaxBodyBytes: 1 << 10}, sending: true}
		l.ctx, l.cancel = context.WithCancel(t.Context())
		c.awake = true
		c.sweeping, c.sweeper = true, time.AfterFunc(time.Hour, func() {})
		ended := map[uint64][]error{}
		for tag := uint64(1); tag <= calls; tag++ {
			c.start(nil, &meta.Request{Op: meta.OpMkdir, Path: "a"}, func(_ *meta.Reply, err error) { ended[tag] = append(ended[tag], err) })
			c.calls[tag].link, c.calls[tag].attempts = l, 1
			l.inFlight++
		}
		c.receive(l)
		c.close()
		c.sweeper.Stop()
		named := tagsIn(stream)
		for tag := uint64(1); tag <= calls; tag++ {
			if len(ended[tag]) != 1 || !named[tag] && !errors.Is(ended[tag][0], meta.OutcomeUnknown) {
				t.Errorf("call %d ended with %v", tag, ended[tag])
			}
		}
		if l.inFlight != 0 || c.callBytes != 0 {
			t.Errorf("%d calls and %d bytes are still counted", l.inFlight, c.callBytes)
		}
	})
}

func tagsIn(stream []byte) map[uint64]bool {
	tags, frames := map[uint64]bool{}, api.BareReader{From: bytes.NewReader(stream), MaxBodyBytes: len(stream)}
	for _, items, err := frames.Next(); err == nil; _, items, err = frames.Next() {
		for tag, _, rest, ok := api.CutItem(items); ok; tag, _, rest, ok = api.CutItem(rest) {
			tags[tag] = true
		}
	}
	return tags
}
