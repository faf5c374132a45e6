package mount

import (
	"os"
	"syscall"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestASyncedFileThatEndedWithItsSessionIsStale(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	named, nameless := r.open(m.path("named")), r.open(m.path("nameless"))
	r.ok(os.Remove(nameless.Name()))
	must(nameless.WriteString("the only copy"))
	r.ok(nameless.Sync())
	r.endSession(m)
	r.ok(os.Mkdir(m.path("after"), 0o755)) // this finds the loss sooner than a keepalive would
	r.want(nameless.Sync(), syscall.ESTALE)
	r.want(nameless.Close(), syscall.ESTALE)
	r.ok(named.Close())
}

func TestAChangeOfOwnerDropsNoWriteOfOneWhoHadSetTheMode(t *testing.T) {
	r := newRig(t)
	must(r.session.Mkdir(t.Context(), "d", 0o777))
	here, there := r.mountAs(gatewaytest.User, 0), r.mount()
	file := r.open(here.path("d/f"))
	must(file.WriteString("text"))
	r.ok(file.Chmod(0o664))
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpSetAttr, Path: "d/f", Set: meta.SetUID, UID: 2000}))
	r.ok(file.Close())
	r.holds(there.path("d/f"), "text")
}
