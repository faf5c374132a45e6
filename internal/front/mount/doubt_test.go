package mount

import (
	"os"
	"syscall"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestNoWriterIsToldThatChangesWereDroppedWhichASaveInDoubtHasStored(t *testing.T) {
	for name, meanwhile := range map[string]func(r *rig, there *Mount){
		"another append": func(r *rig, there *Mount) { r.appendTo(there.path("log"), "theirs ") },
		"a hold":         func(r *rig, _ *Mount) { must(r.session.Hold(r.Context(), "log", "inquiry")) },
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			here, there := r.mountWith(r.dialImpatiently(), 0), r.mount()
			r.ok(there.write("log", "start "))
			first, second := r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND), r.openWith(here.path("log"), os.O_WRONLY|os.O_APPEND)
			must(second.WriteString("payment "))
			must(first.WriteString("heartbeat "))
			endOutage := r.decideFor(meta.OpSetAttr, gatewaytest.Doubted)
			r.want(first.Sync(), syscall.EIO)
			endOutage()
			r.holds(there.path("log"), "start payment heartbeat ")
			meanwhile(r, there)
			r.want(second.Close(), syscall.EIO)
			r.want(first.Close(), syscall.EIO)
		})
	}
}
