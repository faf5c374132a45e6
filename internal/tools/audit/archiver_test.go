package audit_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"

	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/internal/tools/audit"
	"ledgerline/internal/tools/audit/audittest"
	"ledgerline/meta"
)

const firstChain = audit.Top + "/log/" + gatewaytest.Name

// churn has writers work in a volume of each cell until stop is called.
func (r *rig) churn() (stop func()) {
	var tops []string
	for _, cell := range r.log.Client.Cells() {
		tops = append(tops, "/in-"+cell)
		_, err := r.operator.MakeVolume(r.Context(), "/in-"+cell, 0o777, cell)
		if !errors.Is(err, meta.Exists) {
			r.must(err)
		}
	}
	stopping := make(chan struct{})
	var writers sync.WaitGroup
	for seed := range uint64(3) {
		writers.Go(func() { audittest.Churn(r.Context(), r.ada, seed, tops, stopping) })
	}
	stop = sync.OnceFunc(func() {
		close(stopping)
		writers.Wait()
	})
	r.Cleanup(stop)
	return stop
}

func (r *rig) awaitSegments(more int) {
	r.Helper()
	wanted := len(r.names(firstChain)) + more
	gatewaytest.Eventually(r, "more segments are made", func() bool { return len(r.names(firstChain)) >= wanted })
}

func (r *rig) expectReplayed() {
	r.Helper()
	entries, err := audittest.Compare(r.Context(), r.log)
	if err != nil || entries < 2 {
		r.Errorf("after %d entries: %v", entries, err)
	}
}

func TestTheReplayedLogGivesTheTree(t *testing.T) {
	for _, cells := range []int{1, 2} {
		t.Run(fmt.Sprint(cells, " cells"), func(t *testing.T) {
			r := newRig(t, cells)
			stopWriting := r.churn()
			r.write("/older", 0o644, "text")
			r.start()
			stop := r.archiver()
			for turn := range 6 {
				stopNext := r.archiver()
				r.awaitSegments(3)
				stop()
				stop = stopNext
				if turn == 2 {
					r.must(audit.Stop(r.Context(), r.log.Client))
					r.write("/unrecorded", 0o644, "text")
					r.start()
				}
			}
			stopWriting()
			r.expectReplayed()
			r.expectIntact()
			gatewaytest.Eventually(t, "the index is merged", func() bool {
				return slices.Contains(r.names(audit.Top+"/index/"+gatewaytest.Name), "000000000001-16")
			})
			r.expectIntact()
			for _, name := range r.names("/in-" + gatewaytest.Name) {
				path := "/in-" + gatewaytest.Name + "/" + name
				if history := r.history(audit.Query{Path: path}); !strings.Contains(history, "root has nothing recorded") {
					t.Errorf("the history of %s shows no gap:\n%s", path, history)
				}
			}
		})
	}
}

func TestTheArchiversOwnWritesComeToAnEnd(t *testing.T) {
	r := newRig(t, 1)
	r.start()
	r.archiver()
	r.do(r.ada, meta.Request{Op: meta.OpMkdir, Path: "d"})
	r.awaitArchived()
	before := r.names(firstChain)
	for range 5 {
		r.awaitArchived()
	}
	if after := r.names(firstChain); len(after) != len(before) {
		t.Errorf("the segments went from %v to %v, with no event but the archiver's", before, after)
	}
}

func TestAnArchiverEmptiesAFullBacklog(t *testing.T) {
	const limit = 100
	r := newRig(t, 1)
	r.startWith(meta.AuditOpens, limit)
	var err error
	made := 0
	for ; err == nil && made <= limit; made++ {
		_, err = r.ada.Mkdir(r.Context(), fmt.Sprint("d", made), 0o755)
	}
	if !errors.Is(err, meta.AuditFull) {
		t.Fatalf("write %d gets %v", made, err)
	}
	r.archiver()
	r.awaitArchived()
	r.do(r.ada, meta.Request{Op: meta.OpMkdir, Path: "more"})
	r.expectReplayed()
}

func TestTheArchiversOwnEventsFillNoBacklog(t *testing.T) {
	const limit = 100
	r := newRig(t, 1)
	r.startWith(meta.AuditOpens, limit)
	stop := r.archiver()
	r.awaitArchived()
	stop()
	for range limit { // as when it makes a long index again
		r.do(r.operator, meta.Request{Op: meta.OpSetAttr, Path: audit.Top + "/index", Set: meta.SetMode, Mode: 0o700})
	}
	r.archiver()
	gatewaytest.Eventually(t, "a user can write", func() bool {
		_, err := r.ada.Mkdir(r.Context(), "d", 0o755)
		return err == nil
	})
}

func TestARollbackIsAGapAndBothSidesAreKept(t *testing.T) {
	r := newRig(t, 2)
	r.start()
	// The cell that is rolled back must be the one without the vault.
	other := 1 - meta.CellOf(gatewaytest.Must(r.log.Client.Stat(r.Context(), audit.Top)).Inode)
	name := r.log.Client.Cells()[other]
	gatewaytest.Must(r.operator.MakeVolume(r.Context(), "/v", 0o777, name))
	r.do(r.ada, meta.Request{Op: meta.OpCreate, Path: "v/f"})
	earlier := r.cells[other].CopyWithLeap(1 << 20)
	r.do(r.ada, meta.Request{Op: meta.OpRename, Path: "v/f", ToPath: "v/lost"})
	stop := r.archiver()
	r.awaitArchived()
	stop()
	r.cells[other].Recover(earlier)
	r.connect()
	r.do(r.ada, meta.Request{Op: meta.OpRename, Path: "v/f", ToPath: "v/kept"})
	want := []string{
		strings.Replace(beginning, "gap: ", "gap: "+name+": ", 1), "ada create /v/f", "ada rename /v/f /v/lost",
		"gap: " + name + ": the cell was rolled back, so the last events before this were undone, and others may be missing",
		"ada rename /v/f /v/kept",
	}
	r.expectHistory(audit.Query{Path: "/v/kept", User: "ada"}, want...)
	r.archiver()
	r.awaitArchived()
	r.expectHistory(audit.Query{Path: "/v/kept", User: "ada"}, want...)
	r.expectReplayed()
	r.expectIntact()
}

func TestARecoverysGapIsWhereEventsWereLost(t *testing.T) {
	r := newRig(t, 1)
	r.start()
	stop := r.archiver()
	r.awaitArchived()
	stop()
	r.act("create f")
	backup := r.cells[0].Copy()
	r.act("rename f lost")
	r.cells[0].Recover(backup)
	r.connect()
	gap := "gap: the cell was recovered or restored, so its last events before this may be missing"
	r.expectHistory(audit.Query{Path: "f"}, beginning, "ada create /f", gap)
	r.act("rename f kept")
	r.expectHistory(audit.Query{Path: "f"}, beginning, "ada create /f", gap, "ada rename /f /kept")
}

func TestAUserCannotTakeTheLogsPlace(t *testing.T) {
	r := newRig(t, 1)
	r.do(r.ada, meta.Request{Op: meta.OpMkdir, Path: audit.Top, Mode: 0o700})
	_, err := audit.Start(r.Context(), r.log.Client, r.operator, audit.Settings{Mode: meta.AuditOpens, Limit: 1})
	_, state := audit.States(r.Context(), r.log.Client)
	if err == nil || state != audit.ErrNeverStarted {
		t.Errorf("the start gives %v, and leaves %v", err, state)
	}
}
