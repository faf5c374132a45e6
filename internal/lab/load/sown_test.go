package load

import (
	"errors"
	"reflect"
	"runtime"
	"strings"
	"sync/atomic"
	"testing"

	"ledgerline/internal/core/record"
	"ledgerline/internal/lab/naming"
	"ledgerline/internal/lab/sow"
	"ledgerline/internal/lab/workload"
	"ledgerline/internal/variant/model"
	"ledgerline/meta"
)

func planFor(t *testing.T, w *workload.Workload, shares int, locators bool) sow.Plan {
	plan, err := sow.NewPlan(w, 1, shares, locators)
	if err != nil {
		t.Fatal(err)
	}
	return plan
}

// sownService serves a plan's records, which alter may change first.
func sownService(t *testing.T, plan sow.Plan, alter func(record.Change)) *modelService {
	store := model.New()
	err := plan.Records(0, func(records record.Batch) error {
		for r := range records.All() {
			alter(r)
		}
		return store.Load(records)
	})
	if err != nil {
		t.Fatal(err)
	}
	return serveStore(t, store, meta.User{})
}

func unaltered(record.Change) {}

func TestAnHonestSownServicePasses(t *testing.T) {
	for name, change := range map[string]func(*workload.Workload){
		"every operation": func(*workload.Workload) {},
		"one file":        func(w *workload.Workload) { w.Namespace.Files, w.Sessions = 1, 1 },
		"deep":            func(w *workload.Workload) { w.Namespace.Depth = workload.Range{8, 22} },
		"flat, short names": func(w *workload.Workload) {
			w.Namespace.Depth, w.Namespace.NameLen = workload.Range{0, 1}, workload.Range{1, 3}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := everything()
			change(w)
			plan := planFor(t, w, 1, name == "deep")
			ns := newUntabled(plan, 0)
			wantClean(t, offer(t, sownService(t, plan, unaltered), ns, w, defect{}))
			if ns.Checked() == 0 {
				t.Error("nothing was checked")
			}
		})
	}
}

func TestADefectIsCaughtUnderSowing(t *testing.T) {
	catchDefects(t, func(t *testing.T, w *workload.Workload) (*modelService, *Namespace) {
		plan := planFor(t, w, 1, false)
		return sownService(t, plan, unaltered), newUntabled(plan, 0)
	})
}

func TestEachShareServesOneRun(t *testing.T) {
	t.Parallel()
	w := everything()
	plan := planFor(t, w, 2, false)
	s := sownService(t, plan, unaltered)
	for index := range plan.Shares {
		ns := newUntabled(plan, index)
		err := ns.TakeShare(t.Context(), s)
		if err != nil {
			t.Fatal(err)
		}
		wantClean(t, offer(t, s, ns, w, defect{}))
		err = newUntabled(plan, index).TakeShare(t.Context(), s)
		if !errors.Is(err, ErrShareUsed) {
			t.Errorf("taking a share again ended with %v", err)
		}
	}
}

func TestOneAlteredSownRecordIsCaught(t *testing.T) {
	w := everything()
	plan := planFor(t, w, 1, false)
	share := plan.Share(0)
	const victim = 60 * naming.XattrEvery
	_, digest := share.Content(victim, 0)
	name := share.Spell(naming.Make(naming.File, victim, 0))
	for part, c := range map[string]struct{ bytes, want string }{
		"digest": {string(digest[:]), "a size or digest that nobody gave it"},
		"xattr":  {share.Xattr(victim, 0), "a value that nobody gave it"},
		"name":   {name, "nobody created"},
	} {
		t.Run(part, func(t *testing.T) {
			t.Parallel()
			s := sownService(t, plan, func(r record.Change) {
				for _, field := range [][]byte{r.Key, r.Value} {
					at := strings.Index(string(field), c.bytes)
					if at >= 0 {
						field[at+len(c.bytes)-1] ^= 4
					}
				}
			})
			ns := newUntabled(plan, 0)
			err := ns.Verify(t.Context(), s.conns(), func(int) {})
			if found := strings.Join(ns.Violations(), "\n"); err != nil || !strings.Contains(found, c.want) {
				t.Errorf("want a violation with %q, got %v and:\n%s", c.want, err, found)
			}
		})
	}
}

// The load reads nothing, and the sample is next to nothing. So only the generator's memory of the write can find its loss.
func TestOneLostWriteIsCaughtOutsideTheSample(t *testing.T) {
	for op, c := range map[meta.Op]struct {
		mix  workload.Mix
		want string
	}{
		meta.OpSetAttr:  {workload.Mix{workload.SetAttr: 1}, "was acknowledged last"},
		meta.OpSetXattr: {workload.Mix{workload.SetXattr: 1}, "GetXattr"},
		meta.OpCreate:   {workload.Mix{workload.Create: 1}, "entries, not"},
	} {
		t.Run(op.String(), func(t *testing.T) {
			t.Parallel()
			w := everything()
			w.Mix = c.mix
			plan := planFor(t, w, 1, false)
			s, ns := sownService(t, plan, unaltered), newUntabled(plan, 0)
			ns.sown.sampled = 1
			var last atomic.Pointer[meta.Request]
			wantClean(t, offer(t, s, ns, w, defect{after: func(e *exchange) {
				if e.call.Op == op && e.reply.Code == meta.OK {
					last.Store(new(e.call.Request))
				}
			}}))
			_, err := s.do(undoing(ns, last.Load()))
			if err == nil {
				err = ns.Verify(t.Context(), s.conns(), func(int) {})
			}
			if found := strings.Join(ns.Violations(), "\n"); err != nil || !strings.Contains(found, c.want) {
				t.Errorf("want a violation with %q, got %v and:\n%s", c.want, err, found)
			}
		})
	}
}

// undoing takes back what a write did.
func undoing(ns *Namespace, write *meta.Request) meta.Request {
	switch write.Op {
	case meta.OpCreate:
		return meta.Request{Op: meta.OpUnlink, Path: write.Path}
	case meta.OpSetXattr:
		return meta.Request{Op: meta.OpRemoveXattr, Path: write.Path, Name: write.Name}
	}
	name, _ := ns.ParseName(write.Path[strings.LastIndexByte(write.Path, '/')+1:])
	size, digest := ns.Content(fileID(name.Owner()), 0)
	return meta.Request{Op: meta.OpSetAttr, Path: write.Path, Set: meta.SetContent, Size: size, Digest: digest}
}

func TestReadingSownFilesLeavesNoneRemembered(t *testing.T) {
	t.Parallel()
	w := everything()
	w.Mix = workload.Mix{workload.Stat: 1, workload.List: 1, workload.GetXattr: 1}
	plan := planFor(t, w, 1, false)
	ns := newUntabled(plan, 0)
	wantClean(t, offer(t, sownService(t, plan, unaltered), ns, w, defect{}))
	if remembered := len(ns.sown.changedFiles()); remembered > 0 || ns.Files() != w.Namespace.Files {
		t.Errorf("%d files of %d are remembered", remembered, ns.Files())
	}
}

// So whatever the tests above catch in a sparse namespace, one in tables catches too.
func TestASmallShareIsInTablesAndAsTheSparseFormHasIt(t *testing.T) {
	t.Parallel()
	w := everything()
	plan := planFor(t, w, 2, false)
	tabled, sparse := NewSown(plan, 1, MostSampled), newUntabled(plan, 1)
	if tabled.sown != nil || tabled.Files() != sparse.Files() || tabled.Dirs() != sparse.Dirs() {
		t.Fatalf("it has %d files in %d directories, want %d in %d, and in tables", tabled.Files(), tabled.Dirs(), sparse.Files(), sparse.Dirs())
	}
	for id := range dirID(tabled.dirs.len()) {
		if !reflect.DeepEqual(tabled.dir(id), sparse.dir(id)) {
			t.Fatalf("directory %d differs", id)
		}
	}
	for spot := range tabled.spotCount() {
		id := sparse.occupant(spot)
		if tabled.occupant(spot) != id || *tabled.lock(id) != *sparse.lock(id) {
			t.Fatalf("the file in spot %d differs", spot)
		}
		tabled.unlock(id)
		sparse.unlock(id)
	}
	wantClean(t, offer(t, sownService(t, plan, unaltered), tabled, w, defect{}))
}

func TestAGeneratorOfABillionSownFilesBeginsSmall(t *testing.T) {
	w := everything()
	w.Namespace.Files = 1_000_000_000
	plan, s := planFor(t, w, 1, false), startService(t)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	g, err := NewGenerator(t.Context(), NewSown(plan, 0, MostSampled), w, s.conns())
	if err != nil {
		t.Fatal(err)
	}
	defer g.Close()
	runtime.ReadMemStats(&after)
	// One bit a file would be twice this.
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > 60<<20 {
		t.Errorf("it allocated %d MiB", allocated>>20)
	}
}
