package blob_test

import (
	"os"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func TestAFullRootStopsNeitherAMarkNorACollection(t *testing.T) {
	a := newArchive(t, t.TempDir())
	file := a.write("f", "text")
	must(a.session.Do(t.Context(), &meta.Request{Op: meta.OpSetQuota, Path: "/", Size: 1}))
	a.markFiles(file)
	a.unlink("f")
	a.collects(0, "beside the mark")
	a.holds(file, "text")
}

func TestAFullRootTakesAStore(t *testing.T) {
	where := t.TempDir() + "/" + strings.Repeat("s", meta.MaxName) // which makes the attribute a large one
	must(0, os.Mkdir(where, 0o700))
	c := must(client.Dial(t.Context(), must(client.LoadConfig(gatewaytest.Start(t, 1).Config(gatewaytest.Admin))), client.Options{Patience: time.Minute}))
	defer c.Close()
	must(c.Do(t.Context(), &meta.Request{Op: meta.OpSetQuota, Size: 1}))
	if err := blob.Assign(t.Context(), c, where, blob.RequireContents); err != nil {
		t.Error(err)
	}
}
