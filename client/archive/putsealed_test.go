package archive

import (
	"testing"
	"time"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestPutDoesNotCallContentsOtherThatItCannotSee(t *testing.T) {
	r := newRig(t)
	r.shell("echo deed > f")
	r.makeVault(time.Minute)
	must(r.session.Mkdir(t.Context(), "/vault/d", 0o777))
	r.become(gatewaytest.User)
	r.put("f", "/vault/d/f")
	r.become(gatewaytest.Admin)
	r.settle()
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpSetAttr, Path: "/vault/d/f", Flags: meta.Override, Set: meta.SetMode}))
	r.become(gatewaytest.User)
	r.put("f", "/vault/d/f")
	r.failed(map[string]error{"f": errNotComparable})
}
