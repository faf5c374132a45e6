package mount

import (
	"slices"
	"strings"
	"syscall"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestNoSaveIsConfirmedIntoAStoreThatWasReplacedMeanwhile(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	replaced := strings.Replace(must(r.client.GetXattr(t.Context(), "/", meta.StoreXattr)), `"id":"`, `"id":"NEXT`, 1)
	replace := meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpSetXattr, At: meta.Root, Name: meta.StoreXattr, Value: replaced}}
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if slices.ContainsFunc(calls, func(call meta.Call) bool { return call.Set&meta.SetContent != 0 }) {
			r.cell.Interpose(replace)
		}
		return gatewaytest.Answered
	})
	r.want(m.write("f", "text"), syscall.EIO)
}
