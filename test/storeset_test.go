package test

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"ledgerline/internal/lab/cell"
	"ledgerline/meta"
)

// The copy has taken the store's address, so there is no former store to show what it lacks.
func TestSettingAStoreChecksTheFilesThatNoWalkMeets(t *testing.T) {
	r := start(t, noStandbys)
	r.awaitWhole()
	r.abandon()
	where, half := t.TempDir(), strings.Repeat("/d", 140)
	r.mustCommand("store", "set", where)
	r.mustCommand("mkdir", "-p", "/v/a"+half, "/v/b"+half)
	deep := r.saveOwnName("/v/b" + half + "/f")
	r.mustCommand("mv", "/v/b", "/v/a"+half+"/b")
	nameless := r.saveOwnName("nameless")
	session, err := r.client.OpenSession(r.patiently(), time.Hour)
	r.must(err)
	_, err = session.Open(r.patiently(), "nameless", meta.Read)
	r.must(err)
	r.must(session.Unlink(r.patiently(), "nameless"))
	r.must(r.client.EmptyTrash(r.patiently()))

	for _, file := range []*meta.Attr{deep, nameless} {
		inside, outside := filepath.Join(where, file.Locator), filepath.Join(t.TempDir(), "blob")
		r.must(os.Rename(inside, outside))
		printed, err := r.command("store", "set", where)
		if err == nil || !strings.Contains(printed, file.Locator) {
			t.Errorf("a store without %s gave %v: %s", file.Locator, err, printed)
		}
		r.must(os.Rename(outside, inside))
	}
	r.mustCommand("store", "set", where)
}

// A clone of a running cell's disks shares its era up to the snapshot, so only the time shows it the original.
func TestOpeningTheStoreShowsHowFarTheEraHasCome(t *testing.T) {
	r := start(t, noStandbys)
	r.awaitWhole()
	r.abandon()
	where := t.TempDir()
	r.mustCommand("store", "set", where)
	snapshot := r.saveOwnName("f").Ctime
	r.await("a trace from after the snapshot", func(cell.Status) bool {
		r.reachContents()
		traces, err := filepath.Glob(where + "/*/opened-*")
		r.must(err)
		return slices.ContainsFunc(traces, func(name string) bool {
			at, _ := strconv.ParseInt(strings.Split(filepath.Base(name), "-")[3], 16, 64)
			return at > snapshot
		})
	})
}
