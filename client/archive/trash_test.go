package archive

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

func anyRecord(*meta.Trashed) bool { return true }

func (r *rig) drop(path string, choose func(*meta.Trashed) bool) (int, error) {
	var count atomic.Int64
	err := DropTrash(r.Context(), r.client, path, r, choose, func(*meta.Trashed) { count.Add(1) })
	return int(count.Load()), err
}

func TestAPathMeansTheSameInTheTrashAsItDidToTheRemoval(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p v/p/q v/gone; echo kept > v/x; echo meant > v/p/x; echo inner > v/p/q/y; ln -s /v/p/q v/link")
	r.put("v", "/v")
	for _, name := range []string{"/v/x", "/v/link/../x", "/v/p/q/y"} {
		r.send(meta.Request{Op: meta.OpUnlink, Path: name})
	}
	r.send(meta.Request{Op: meta.OpRmdir, Path: "/v/gone"})
	r.equal("the listing", r.trash("/v/link/../x"), []string{"/v/p/x root"})
	r.equal("the listing through a final dot", r.trash("/v/link/."), []string{"/v/link/y root"})
	must(r.undelete(Restoration{}, "v/link/../x", "/copy"))
	r.equal("what comes back", r.text("/copy"), "meant\n")

	_, err := r.drop("/v/gone/../x", anyRecord)
	r.equal("the refusal of .. after a removed name", errors.Is(err, meta.NotFound), true)
	must(r.drop("/v/link/../x", anyRecord))
	r.equal("what stays", r.trash("/.."), []string{"/v/gone root", "/v/p/q/y root", "/v/x root"})
}

func TestDroppingOneUsersRecordsKeepsThePathsToAnothers(t *testing.T) {
	for _, top := range []string{"/", "/t"} {
		r := newRig(t)
		r.shell("mkdir -p t/a/b t/empty; echo text > t/a/b/f; echo hers > t/a/g; chmod -R 777 t")
		r.put("t", "/t")
		r.send(meta.Request{Op: meta.OpUnlink, Path: "/t/a/b/f"})
		r.become(gatewaytest.User)
		r.removeTree("/t/a")
		r.removeTree("/t/empty")
		r.become(gatewaytest.Admin)
		dropped := must(r.drop(top, func(t *meta.Trashed) bool { return t.UID == gatewaytest.User.UID }))
		r.equal("the count", dropped, 2)
		r.equal("what stays", r.trash("/"), []string{"/t/a/b/f root", "/t/a/b ada", "/t/a ada"})
		must(r.undelete(Restoration{}, "/t/a/b/f", ""))
		r.equal("the file", r.text("/t/a/b/f"), "text\n")
	}
}

func TestARecordThatOutlivesItsDirectorysCanBeListedRestoredAndDropped(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/sub; echo text > t/f; echo deeper > t/sub/g")
	volumes := []string{"/a", "/b"}
	var lost []string
	for _, volume := range volumes {
		made := r.send(meta.Request{Op: meta.OpMkdir, Path: volume, Mode: 0o755}).Attr
		r.put("t/", volume)
		r.removeTree(volume + "/sub")
		r.removeTree(volume + "/f")
		lost = append(lost, fmt.Sprint("/", lostAndFound, "/", made.Inode))
	}
	must(0, r.client.SetTrashPeriod(t.Context(), 10*time.Minute))
	for _, volume := range volumes {
		r.removeTree(volume)
	}
	r.cell.Skip(11 * time.Minute)
	var want []string
	for _, dir := range lost {
		want = append(want, dir+"/f root", dir+"/sub/g root", dir+"/sub root")
	}
	r.equal("the listing", slices.Sorted(slices.Values(r.trash("/"))), slices.Sorted(slices.Values(want)))

	must(r.undelete(Restoration{}, lost[1]+"/sub/g", ""))
	r.equal("one file", r.text(lost[1]+"/sub/g"), "deeper\n")
	must(r.undelete(Restoration{}, "/", ""))
	r.failed(nil)
	for _, dir := range lost {
		r.equal("the files", r.text(dir+"/f")+r.text(dir+"/sub/g"), "text\ndeeper\n")
		r.equal("the mode of their directory", must(r.client.Stat(t.Context(), dir)).Mode, uint32(0o700))
	}
	r.equal("the records dropped", must(r.drop(lost[0], anyRecord)), 3)
	r.equal("what stays", r.trash("/"), want[3:])
	r.become(gatewaytest.User)
	r.equal("what a user sees", r.trash("/"), []string(nil))
}

func TestDroppingAPathTakesItsExpiredRecordsToo(t *testing.T) {
	r := newRig(t)
	must(0, r.client.SetTrashPeriod(t.Context(), 30*time.Minute))
	r.shell("mkdir -p t/a; echo a > t/a/f; echo b > t/g")
	r.put("t", "/t")
	r.removeTree("/t/a")
	r.removeTree("/t/g")
	r.cell.Skip(31 * time.Minute)
	must(r.drop("/t", anyRecord))
	r.equal("the records left", must(r.client.Gauges(t.Context(), 0)).Records, uint64(0))
}

func TestACellWithAShorterPeriodThanAnotherHasAnAlarm(t *testing.T) {
	status := &client.Status{Cells: []client.CellStatus{{Name: "a"}, {Name: "silent"}, {Name: "b"}, {Name: "c"}}}
	AddPeriodAlarms(status, []TrashSum{{Cell: "a", PeriodSeconds: 90}, {Cell: "b", PeriodSeconds: 7}, {Cell: "c", PeriodSeconds: 90}})
	for _, cell := range status.Cells {
		if (len(cell.Alarms) > 0) != (cell.Name == "b") {
			t.Errorf("%s has the alarms %q", cell.Name, cell.Alarms)
		}
	}
}

func TestAFormerWriterIsNotShownTheXattrsOfAFileThatIsOutOfHerReach(t *testing.T) {
	r := newRig(t)
	r.send(meta.Request{Op: meta.OpMkdir, Path: "private", Mode: 0o700})
	r.send(meta.Request{Op: meta.OpCreate, Path: "f", Mode: 0o666, Value: "tape:1"})
	r.send(meta.Request{Op: meta.OpSetXattr, Path: "f", Name: "user.a", Value: strings.Repeat("public", 50)})
	r.become(gatewaytest.User)
	r.send(meta.Request{Op: meta.OpSetAttr, Path: "f", Set: meta.SetSize})
	r.become(gatewaytest.Admin)
	must(0, r.session.Rename(t.Context(), "f", "private/f", 0))
	r.send(meta.Request{Op: meta.OpSetXattr, Path: "private/f", Name: "user.a", Value: strings.Repeat("secret", 50)})
	r.become(gatewaytest.User)
	must(r.undelete(Restoration{}, "/f", "/copy"))
	r.failed(map[string]error{"/f": meta.AccessDenied})
}

func TestAnOwnerBringsBackANameOfAnUnchangedFileThatIsOutOfHerReach(t *testing.T) {
	r := newRig(t)
	r.send(meta.Request{Op: meta.OpMkdir, Path: "private", Mode: 0o700})
	r.send(meta.Request{Op: meta.OpMkdir, Path: "v", Mode: 0o777})
	r.become(gatewaytest.User)
	r.send(meta.Request{Op: meta.OpCreate, Path: "v/f", Mode: 0o644})
	r.send(meta.Request{Op: meta.OpSetXattr, Path: "v/f", Name: "user.a", Value: strings.Repeat("public", 50)})
	r.become(gatewaytest.Admin)
	r.send(meta.Request{Op: meta.OpLink, Path: "v/f", ToPath: "private/f"})
	r.become(gatewaytest.User)
	r.send(meta.Request{Op: meta.OpUnlink, Path: "v/f"})
	must(r.undelete(Restoration{}, "/v/f", "/v/first"))
	r.failed(map[string]error{})

	r.become(gatewaytest.Admin)
	r.send(meta.Request{Op: meta.OpSetXattr, Path: "private/f", Name: "user.a", Value: strings.Repeat("secret", 50)})
	r.become(gatewaytest.User)
	must(r.undelete(Restoration{}, "/v/f", "/v/second"))
	r.failed(map[string]error{"/v/f": meta.AccessDenied})
}

func TestDroppingAVolumeTakesItsRecordsThatNoPathLeadsTo(t *testing.T) {
	r := newRig(t)
	r.shell("mkdir -p t/d; echo text > t/d/f")
	volumes := []string{"/a", "/b"}
	for _, volume := range volumes {
		r.send(meta.Request{Op: meta.OpMkdir, Path: volume, Mode: 0o755})
		must(0, r.session.SetQuota(t.Context(), volume, 100, 0))
		r.put("t/", volume)
		r.removeTree(volume + "/d/f")
	}
	kept := must(r.client.Stat(t.Context(), "/b/d")).Inode
	must(0, r.client.SetTrashPeriod(t.Context(), 10*time.Minute))
	for _, volume := range volumes {
		r.removeTree(volume + "/d")
	}
	must(0, r.client.Bulk().DropTrash(t.Context(), func(drop func(*meta.Trashed) error) error {
		return r.client.Bulk().EachTrashed(t.Context(), func(t *meta.Trashed) error {
			if t.Name != "d" {
				return nil
			}
			return drop(t) // as a collection would
		})
	}, nil))
	r.equal("the count", must(r.drop("/a", anyRecord)), 1)
	r.equal("what stays", r.trash("/"), []string{fmt.Sprint("/", lostAndFound, "/", kept, "/f root")})
}
