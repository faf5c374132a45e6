package test

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

func TestLargeRepliesDisturbNobodyElse(t *testing.T) {
	r := start(t, setup{})
	r.do(meta.Request{Op: meta.OpCreate, Path: "big", Mode: 0o644})
	r.do(meta.Request{Op: meta.OpSetXattr, Path: "big", Name: "k", Value: string(make([]byte, meta.MaxXattrValue))})
	flooder, err := client.Dial(r.patiently(), r.config, client.Options{})
	r.must(err)
	defer flooder.Close()
	var answered, failed atomic.Int64
	for began := time.Now(); time.Since(began) < 5*time.Second; {
		var burst sync.WaitGroup
		for range 16_000 { // within an ordinary user's quota
			burst.Add(1)
			flooder.Go(&meta.Request{Op: meta.OpGetXattr, Path: "big", Name: "k"}, func(_ *meta.Reply, err error) {
				defer burst.Done()
				if err == nil {
					answered.Add(1)
				} else {
					failed.Add(1)
				}
			})
		}
		burst.Wait()
	}
	t.Logf("%d answered, %d failed", answered.Load(), failed.Load())
	r.serve()
	r.expectNoErrors()
	r.expectEjectedOnly()
}
