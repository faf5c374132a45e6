//go:build known

package audit_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestOneUserCannotFillTheBacklogForAnother(t *testing.T) {
	r := newRig(t, 1)
	const limit = 100
	r.startWith(meta.AuditOpens, limit)
	other := gatewaytest.User
	other.Name, other.User.UID = "bob", other.User.UID+1
	bob := gatewaytest.Must(r.dial(gatewaytest.Must(client.LoadConfig(r.cells[0].Config(other)))).OpenSession(r.Context(), time.Hour))
	r.do(bob, meta.Request{Op: meta.OpCreate, Path: "before"})
	for i := range limit {
		_, _ = r.ada.Do(r.Context(), &meta.Request{Op: meta.OpCreate, Path: fmt.Sprint(i)}) // she may be refused
	}
	_, err := bob.Do(r.Context(), &meta.Request{Op: meta.OpCreate, Path: "after"})
	if errors.Is(err, meta.AuditFull) {
		t.Fatal("her events have stopped his writes")
	}
	r.must(err)
}
