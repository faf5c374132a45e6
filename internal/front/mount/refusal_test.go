package mount

import (
	"os"
	"syscall"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// The cell refuses every read once it has made the file.
func TestAnOpenThatMadeItsFileDoesNotSayThatItChangedNothing(t *testing.T) {
	r := newRig(t)
	m := r.mount()
	r.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
		if calls[0].Op == meta.OpCreate {
			haste.Store(int64(Patience))
		}
		if haste.Load() != 0 && calls[0].Op.IsRead() {
			return gatewaytest.Overloaded
		}
		return gatewaytest.Answered
	})
	fd, err := syscall.Open(m.path("f"), os.O_WRONLY|os.O_CREATE|syscall.O_CLOEXEC, 0o644)
	r.cell.Decide(nil)
	haste.Store(0)
	if err == nil {
		r.ok(syscall.Close(fd)) // this kernel did not ask
	} else {
		r.want(err, syscall.EIO)
	}
	r.holds(m.path("f"), "")
}
