package mount

import (
	"os"
	"syscall"
	"testing"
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
