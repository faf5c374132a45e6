package blob_test

import (
	"testing"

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
