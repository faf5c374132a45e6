package audit_test

import (
	"errors"
	"strings"
	"testing"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/client/archive"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/audit"
	"ledgerline/meta"
)

func (r *rig) undelete(s *client.Session, path string) error {
	open := func() (*blob.Store, error) { return blob.Open(r.Context(), s.Bulk().Client(), "") }
	_, err := archive.Undelete(r.Context(), &archive.Restoration{Session: s, OpenStore: open}, path, path, failures{})
	return err
}

func TestTheTrashGivesAUserNoLocatorWhileOpensAreRecorded(t *testing.T) {
	r := newRig(t, 1)
	for _, name := range []string{"live", "gone"} {
		r.write(name, 0o644, name)
		r.do(r.operator, meta.Request{Op: meta.OpSetAttr, Path: name, Set: meta.SetUID, UID: r.user.User().UID})
	}
	r.start()
	r.do(r.ada, meta.Request{Op: meta.OpLink, Path: "live", ToPath: "link"})
	r.do(r.ada, meta.Request{Op: meta.OpCreate, Path: "empty", Mode: 0o644})
	for _, name := range []string{"link", "gone", "empty"} {
		r.do(r.ada, meta.Request{Op: meta.OpUnlink, Path: name})
	}
	expectWithheld := func(c *client.Client, want bool) {
		t.Helper()
		records, _, err := c.Bulk().TrashPage(r.Context(), client.TrashQuery{Directory: meta.Root}, meta.TrashKey{})
		if err != nil || len(records) < 3 {
			t.Fatalf("%d records, %v", len(records), err)
		}
		for _, record := range records {
			isEmpty, locator := record.Attr.Size == 0, record.Attr.Locator
			if isEmpty != (locator == "") || !isEmpty && want != (locator == meta.WithheldLocator) {
				t.Errorf("uid %d is shown the locator %q for %s", c.User().UID, locator, record.Name)
			}
		}
	}
	expectWithheld(r.user, true)
	expectWithheld(r.log.Client, false)

	r.must(errors.Join(r.undelete(r.ada, "/empty"), r.undelete(r.ada, "/link")))
	if got := r.history(audit.Query{Path: "live"}); !strings.Contains(got, "ada open") {
		t.Errorf("once she has copied a live file from the trash, its history is\n%s", got)
	}
	if err := r.undelete(r.ada, "/gone"); err == nil || !strings.Contains(err.Error(), "an administrator must bring them back") {
		t.Errorf("her undelete of contents that no file has gives %v", err)
	}
	r.must(r.undelete(r.operator, "/gone"))
	for path, want := range map[string]string{"/link": "live", "/gone": "gone"} {
		if got := gatewaytest.Must(r.get(r.user, path)); got != want {
			t.Errorf("%s is back as %q", path, got)
		}
		if got := r.history(audit.Query{Path: path}); !strings.HasSuffix(got, "ada open "+path) {
			t.Errorf("the history of %s is\n%s", path, got)
		}
	}
	r.startWith(meta.AuditChanges, audit.DefaultLimit)
	expectWithheld(r.user, false)
}
