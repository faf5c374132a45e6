package mount

import (
	"errors"
	"os"
	"slices"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	auditpage "ledgerline/internal/tools/audit/page"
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

// writersInTheLog returns the uid of each event that gave a file contents.
func (r *rig) writersInTheLog(inode uint64) (uids []uint32) {
	log := must(r.client.Audit(r.Context(), 0))
	for cursor := log.First; cursor < log.Next; {
		pages := must(r.client.Do(r.Context(), &meta.Request{Op: meta.OpAudit, Flags: meta.WithDetails, Cursor: cursor})).Audit.Pages
		cursor += uint64(len(pages))
		for _, p := range pages {
			for e, err := range auditpage.Page(p).Events() {
				r.ok(err)
				if e.Inode == inode && e.Op != meta.OpCreate && meta.Set(e.Detail)&meta.SetContent != 0 {
					uids = append(uids, e.UID)
				}
			}
		}
	}
	return uids
}

func TestTheAuditLogHasEachUsersChangeOfASharedFile(t *testing.T) {
	const ada, bob = 1001, 1002
	r := newRig(t)
	m := r.mount()
	type change struct {
		make    func(adas, bobs *os.File) error
		text    string
		writers []uint32
	}
	changes := map[string]change{
		"a write":      {func(adas, _ *os.File) error { return writingAt("!", 3)(adas) }, "bob!", []uint32{bob, ada}},
		"a truncation": {func(adas, _ *os.File) error { return adas.Truncate(1) }, "b", []uint32{bob, ada}},
		"root's chmod": {func(adas, _ *os.File) error { return adas.Chmod(0o677) }, "bob", []uint32{bob}},
		"turns": {func(adas, bobs *os.File) error {
			return errors.Join(writingAt("!", 3)(adas), writingAt("?", 4)(adas), writingAt("B", 0)(bobs))
		}, "Bob!?", []uint32{bob, ada, bob}},
	}
	for name := range changes {
		r.ok(errors.Join(m.write(name, "old"), os.Chmod(m.path(name), 0o666)))
	}
	must(r.session.Do(t.Context(), &meta.Request{Op: meta.OpSetAudit, Mode: uint32(meta.AuditChanges), Size: meta.MaxAuditLimit}))
	for name, c := range changes {
		adas, bobs := r.openAs(ada, m.path(name), os.O_WRONLY), r.openAs(bob, m.path(name), os.O_WRONLY)
		r.ok(errors.Join(writingAt("bob", 0)(bobs), c.make(adas, bobs), adas.Close(), bobs.Close()))
		r.holds(m.path(name), c.text)
		if got := r.writersInTheLog(must(r.client.Stat(t.Context(), name)).Inode); !slices.Equal(got, c.writers) {
			t.Errorf("after %s the log has writes by %v, want %v", name, got, c.writers)
		}
	}
}
