package blob_test

import (
	"regexp"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// A collection asks only the blob's own file, and its walk would miss another that is moving.
func TestNoFileCanBeGivenAnothersLocator(t *testing.T) {
	a, ctx := newArchive(t, t.TempDir()), t.Context()
	a.cell.Grow(1)
	a.client = a.dial(gatewaytest.Admin)
	a.session = must(a.client.OpenSession(ctx, time.Minute))
	a.Store = must(blob.Open(ctx, a.client, ""))
	must(a.session.MakeVolume(ctx, "v", 0o755, "cell-1"))
	lender := a.write("lender", "text")
	for _, path := range []string{"borrower", "v/borrower"} {
		borrower := a.write(path, "own")
		handle := must(a.session.Open(ctx, path, meta.Write))
		for what, r := range map[string]meta.Request{
			"at its creation":    {Op: meta.OpCreate, Path: path + "-new"},
			"by number":          {Op: meta.OpSetAttr, Set: meta.SetContent, At: borrower.Inode},
			"at its own version": {Op: meta.OpSetAttr, Set: meta.SetContent, Path: path, IfVersion: borrower.Version},
		} {
			r.Size, r.Digest, r.Value = lender.Size, lender.Digest, lender.Locator
			_, err := a.session.Do(ctx, &r)
			a.fails(err, meta.Invalid, what)
		}
		lent := client.Content{Size: lender.Size, Digest: lender.Digest, Locator: lender.Locator}
		_, byPath := a.session.SetContent(ctx, path, lent)
		_, byHandle := handle.CloseWithContent(ctx, lent)
		if byPath == nil || byHandle == nil {
			t.Fatalf("%s took the locator by its path (%v) or its handle (%v)", path, byPath, byHandle)
		}
		borrower = must(a.client.Stat(ctx, path))
		a.holds(borrower, "own")
		a.holds(must(a.session.SetContent(ctx, path, must(a.Put(ctx, borrower, strings.NewReader("next"), 4)))), "next")
	}
}

// A mount may be upgraded later than its cell. The pattern is that of release 95de1ea.
func TestTheLastReleaseCanReadWhatThisOneSaves(t *testing.T) {
	understood := regexp.MustCompile(`^[0-9a-f]{16}/[0-9a-f]{2}/\d{1,20}-\d{1,20}-[A-Z2-7]{16}(-[0-9a-f]{32})?(\+[A-Z2-7]{26})?$`)
	eachBackend(t, func(t *testing.T, where string) {
		file := newArchive(t, where).save("f", "text")
		if !understood.MatchString(file.Locator) {
			t.Errorf("an older mount refuses the locator %s", file.Locator)
		}
	})
}
