package blob_test

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"ledgerline/blob"
	"ledgerline/client"
	"ledgerline/internal/daemon/gateway/gatewaytest"
	"ledgerline/meta"
)

// orphan is a file that has lost its name while a session holds it open.
type orphan struct {
	*archive
	holder *client.Session
	file   *meta.Attr
	text   string
}

func newOrphan(t *testing.T) *orphan {
	o := &orphan{archive: newLargeArchive(t, t.TempDir()), text: "first"}
	o.file = o.write("f", o.text)
	o.holder = must(o.client.OpenSession(t.Context(), time.Hour))
	must(o.holder.Do(t.Context(), &meta.Request{Op: meta.OpOpen, Path: "f", Access: meta.Write}))
	o.unlink("f")
	return o
}

func (o *orphan) saveNameless() {
	o.text = "last"
	file := &must(o.client.Do(o.Context(), &meta.Request{Op: meta.OpStat, At: o.file.Inode})).Attr
	o.file = o.point(file.Inode, must(o.Put(o.Context(), file, strings.NewReader(o.text), int64(len(o.text)))))
}

func (a *archive) collectWith(options blob.CollectOptions) blob.Collection {
	return must(a.CollectWith(a.Context(), a.client, options))
}

func (a *archive) collectOnce() { a.collectWith(blob.CollectOptions{}) }
func (a *archive) sweep()       { a.collectWith(blob.CollectOptions{Sweep: true}) }
func (a *archive) expire()      { a.cell.Skip(period + time.Minute) }

func (a *archive) lapse() {
	a.cell.Skip(2*period + time.Minute)
	gatewaytest.Eventually(a.T, "every record has lapsed", func() bool { return must(a.client.Gauges(a.Context(), 0)).Records == 0 })
}

// isKeptForOnePeriod lets the purge record the orphan's end, and follows the blob that this names.
func (o *orphan) isKeptForOnePeriod() {
	o.Helper()
	o.cell.PurgeStopped.Store(false)
	gatewaytest.Eventually(o.T, "the purge has recorded the end", func() (found bool) {
		must(0, o.client.Bulk().EachTrashed(o.Context(), func(t *meta.Trashed) error {
			found = found || t.Kind == meta.Destroyed && t.Attr.Locator == o.file.Locator
			return nil
		}))
		return found
	})
	o.sweep()
	if o.isCollected() {
		o.Fatal("the record of its end names a blob that is gone")
	}
	o.holds(o.file, o.text)
	o.expire()
	o.collectOnce()
	if !o.isCollected() {
		o.Error("its blob has outlived that record")
	}
	if left := must(o.client.Gauges(o.Context(), 0)).Records; left != 0 {
		o.Errorf("%d records are left", left)
	}
}

func (o *orphan) isCollected() bool {
	fetched, err := o.Fetch(o.Context(), o.file)
	if err == nil {
		fetched.Close()
	}
	return errors.Is(err, fs.ErrNotExist)
}

func TestAnOrphanKeepsItsLastBlobHoweverLongItWasOpen(t *testing.T) {
	save, expire, lapse := (*orphan).saveNameless, (*orphan).expire, (*orphan).lapse
	collect, sweep := (*orphan).collectOnce, (*orphan).sweep
	for name, whileOpen := range map[string][]func(*orphan){
		"expired":                   {expire},
		"saved, expired":            {save, expire},
		"expired, collected":        {expire, collect},
		"expired, collected, saved": {expire, collect, save},
		"lapsed":                    {lapse},
		"lapsed, swept":             {lapse, sweep},
		"lapsed, swept, saved":      {lapse, sweep, save},
	} {
		t.Run(name, func(t *testing.T) {
			o := newOrphan(t)
			for _, step := range whileOpen {
				step(o)
				o.holds(o.file, o.text)
			}
			o.cell.PurgeStopped.Store(true)
			must(0, o.holder.Close(t.Context()))
			for _, run := range []func(*orphan){collect, sweep, collect, sweep} {
				run(o)
			}
			o.isKeptForOnePeriod()
		})
	}
}

func TestAnOrphanMayEndBetweenAnyTwoStepsOfACollection(t *testing.T) {
	isStep := func(c meta.Call) bool {
		return c.Op == meta.OpStat || c.Op == meta.OpUsage || c.Op == meta.OpTrash || c.Op == meta.OpDropTrash
	}
	for name, age := range map[string]func(*orphan){"expired": (*orphan).expire, "lapsed": (*orphan).lapse} {
		for before, isPastTheEnd := 1, false; !isPastTheEnd; before++ {
			isPastTheEnd = true
			t.Run(name, func(t *testing.T) {
				o := newOrphan(t)
				age(o)
				o.cell.PurgeStopped.Store(true)
				end := meta.Call{Caller: gatewaytest.Admin, Request: meta.Request{Op: meta.OpCloseSession, Session: o.holder.ID()}}
				steps := 0
				o.cell.Decide(func(_ int, calls []meta.Call) gatewaytest.Fate {
					if slices.ContainsFunc(calls, isStep) {
						steps++
					}
					if steps == before {
						o.cell.Interpose(end)
					}
					return gatewaytest.Answered
				})
				o.sweep()
				o.cell.Decide(nil)
				isPastTheEnd = steps < before
				o.cell.Plant(end)
				o.isKeptForOnePeriod()
			})
		}
	}
}

func TestWhatHasLapsedGoesAPeriodAfterItWasFoundGone(t *testing.T) {
	for _, isLarge := range []bool{false, true} {
		if isLarge {
			blob.TakeEveryStoreForLarge(t)
		}
		a := newArchive(t, t.TempDir())
		must(0, a.client.SetTrashPeriod(t.Context(), period))
		a.write("f", "lapses")
		a.unlink("f")
		a.lapse()
		a.gives(blob.Collection{Examined: 1, Unrecorded: 1}, "at first")
		if got := a.collectWith(blob.CollectOptions{AcceptLoss: true, DryRun: true}); got.Unreferenced != 1 {
			t.Errorf("with the administrator's word, collected %+v", got)
		}
		a.cell.Skip(period / 2)
		a.gives(blob.Collection{FromTrash: isLarge, Examined: 1, Unrecorded: 1}, "after half a period")
		a.cell.Skip(period/2 + time.Minute)
		a.gives(blob.Collection{FromTrash: isLarge, Examined: 1, Unreferenced: 1}, "after a period")

		// That lapse delays nothing whose end has been seen.
		a.session = must(a.client.OpenSession(t.Context(), time.Hour))
		a.write("g", "marked")
		mark := must(a.BeginMark(t.Context(), "backup"))
		a.unlink("g")
		a.expire()
		a.gives(blob.Collection{FromTrash: isLarge, Examined: 1}, "beside a mark")
		must(0, a.ReleaseMark(t.Context(), mark.ID))
		dropped := a.write("h", "dropped")
		a.unlink("h")
		must(0, a.client.EmptyTrash(t.Context()))
		must(0, a.NoteDropped(t.Context(), []string{dropped.Locator}))
		a.gives(blob.Collection{FromTrash: isLarge, Examined: 2, Unreferenced: 2}, "after a release and a drop")
	}
}
