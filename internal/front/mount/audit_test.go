package mount

import (
	"os"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// Every reply by name withholds the locator, and must not make an open file's writer think that another has rewritten it.
func TestAUsersMountWorksWhileOpensAreRecorded(t *testing.T) {
	r := newRig(t)
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpSetAudit, Mode: uint32(meta.AuditOpens), Size: meta.MaxAuditLimit}))
	user := meta.Caller{Name: "ada", User: meta.User{UID: uint32(os.Getuid()), GID: uint32(os.Getgid())}}
	m, other := r.mountAs(user, 0), r.mountAs(user, 0)
	r.ok(m.write("log", "one "))
	r.holds(other.path("log"), "one ")
	if locator := must(r.dial(gatewaytest.User).Stat(t.Context(), "log")).Locator; locator != meta.WithheldLocator {
		t.Fatalf("a user is shown the locator %q", locator)
	}

	file := must(os.OpenFile(m.path("log"), os.O_RDWR, 0))
	defer file.Close()
	must(file.WriteAt([]byte("two "), 4))
	r.ok(os.Rename(m.path("log"), m.path("rotated")))
	must(os.Stat(m.path("rotated")))
	r.ok(file.Sync())
	r.ok(os.Chmod(other.path("rotated"), 0o600))
	must(os.Stat(m.path("rotated")))
	must(file.WriteAt([]byte("three"), 8))

	second := must(os.OpenFile(other.path("rotated"), os.O_WRONLY, 0))
	must(second.WriteAt([]byte("ONE"), 0))
	r.ok(second.Close())
	must(os.Stat(m.path("rotated")))
	r.ok(file.Close())
	r.holds(other.path("rotated"), "ONE two three")
}
